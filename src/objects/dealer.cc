#include "objects/dealer.h"

#include "cluster/ledger/catalog.h"
#include "fragments/writer.h"
#include "objects/coder.h"

namespace tidecp::objects {
namespace {

// A node reads and codes one span of its own files while the chunks of another are on their way.
constexpr int kOwnSpansAtOnce = 2;

// A span that took longer was waiting for a node, and not using this one.
constexpr Duration kLongestRest = 2s;

}  // namespace

Receipt widest_code(const fragments::Targets& targets) {
  Receipt code{.era = targets.era};
  for (const fragments::Target& target : targets.nodes) {
    if (target.up) code.holders.insert(target.node);
    code.width = std::max(code.width, target.node + 1);
  }
  code.k = choose_k(code.holders, targets.configurations, fragments::Patience::kThorough);
  return code;
}

Receipt fitted(Receipt code, uint64_t bytes, const Policy& policy) {
  code.bytes = bytes;
  code.k = std::clamp<uint64_t>(bytes / policy.least_chunk_bytes, 1, code.k);
  code.segments = std::max<uint64_t>(1, divide_up(bytes, code.k * policy.chunk_bytes));
  return code;
}

uint32_t span_segments(const Receipt& receipt, const Policy& policy) {
  const uint64_t nodes = std::max<uint64_t>(receipt.width, receipt.holders.size());
  return std::max<uint64_t>(1, policy.span_bytes / (nodes * chunk_bytes(receipt)));
}

Dealer::Dealer(const Site& site, fragments::Targets targets, std::vector<NodeId> repairers)
    : rpc_(site.rpc),
      env_(site.env()),
      policy_(site.policy),
      targets_(std::move(targets)),
      repairers_(std::move(repairers)),
      is_away_(site.is_away_since(targets_.era)),
      calls_(site.rpc) {}

void Dealer::run(std::span<Job> jobs, const std::function<void()>& insist) {
  for (Job& job : jobs) cut(job);
  for (int turn = 0; turn < kOwnSpansAtOnce; ++turn) {
    for (const NodeId coder : std::views::keys(own_tasks_)) turns_.emplace(env_.now(), coder);
  }
  for (const NodeId coder : repairers_) turns_.emplace(env_.now(), coder);

  for (Time glance_at = env_.now() + kGlance;;) {
    if (insist) insist();
    while (!turns_.empty() && turns_.begin()->first <= env_.now()) {
      deal_to(turns_.extract(turns_.begin()).mapped());
    }
    if (dealt_.empty() && (turns_.empty() || shared_tasks_.empty())) break;
    const Time until = turns_.empty() ? glance_at : std::min(glance_at, turns_.begin()->first);
    if (dealt_.empty()) {
      env_.sleep(until - env_.now());
    } else if (auto answer = calls_.next(until)) {
      take(*std::move(answer));
    }
    if (env_.now() < glance_at) continue;
    glance_at = env_.now() + kGlance;
    give_up_on_silent_coders();
  }
  for (const Task& task : shared_tasks_) {
    if (!is_hopeless(*task.job)) task.job->error = Error(Code::kUnavailable, "no node can repair");
  }
  finish(jobs);
}

void Dealer::cut(Job& job) {
  const Receipt& receipt = job.receipt;
  const uint32_t step = span_segments(receipt, policy_);
  const auto* offered = std::get_if<std::vector<Source>>(&job.from);
  std::deque<Source> rest;
  if (offered != nullptr) rest.assign(offered->begin(), offered->end());
  for (uint32_t first = 0; first < receipt.segments; first += step) {
    Task task{&job, {first, std::min(step, receipt.segments - first)}};
    if (offered == nullptr) {
      shared_tasks_.push_back(std::move(task));
      continue;
    }
    for (uint64_t needed = range_of(receipt, task.span).size; needed > 0;) {
      Source& next = rest.front();
      const uint64_t taken = std::min(needed, next.bytes);
      if (taken > 0) task.sources.push_back({next.node, next.offer, next.offset, taken});
      needed -= taken;
      next.offset += taken;
      next.bytes -= taken;
      if (next.bytes == 0) rest.pop_front();
    }
    const NodeId coder = task.sources.empty()
                             ? rpc_.self()
                             : std::ranges::max(task.sources, {}, &Source::bytes).node;
    own_tasks_[coder].push_back(std::move(task));
  }
}

void Dealer::deal_to(NodeId coder) {
  const bool has_own = own_tasks_.contains(coder);
  std::deque<Task>& tasks = has_own ? own_tasks_[coder] : shared_tasks_;
  while (!tasks.empty() && is_hopeless(*tasks.front().job)) tasks.pop_front();
  if (tasks.empty() || (!has_own && is_away_(coder))) return;
  Task& task = tasks.front();
  CodeSpan request{task.job->receipt, task.span, std::move(task.sources)};
  if (!has_own) request.from = task.job->from;
  calls_.add(coder, request);
  dealt_[calls_made_++] = {task.job, coder, env_.now()};
  tasks.pop_front();
}

void Dealer::take(net::Calls<CodeSpan>::Answer answer) {
  const auto found = dealt_.extract(answer.call);
  if (!found) return;
  answered_at_ = env_.now();
  const auto [job, coder, at] = found.mapped();
  if (answer.error) {
    job->error = std::move(answer.error);
  } else {
    job->leave_out(*answer.reply);
  }
  const double rest = own_tasks_.contains(coder) ? 0 : policy_.repair_rest;
  turns_.emplace(
      env_.now() + std::min(kLongestRest, from_seconds(rest * to_seconds(env_.now() - at))), coder);
}

// A coder may wait in a queue, then for its sources, and then for its targets. Where the
// links are full it waits for the other coders too, so none is late while any gets on.
void Dealer::give_up_on_silent_coders() {
  std::erase_if(dealt_, [this](const auto& call) {
    const auto [job, coder, at] = call.second;
    const bool is_silent =
        is_away_(coder) ||
        env_.now() > std::max(at, answered_at_) + 4 * patience_among(targets_.nodes.size());
    if (is_silent) job->error = Error(Code::kUnavailable, "node {} did not code its part", coder);
    return is_silent;
  });
}

void Dealer::finish(std::span<Job> jobs) {
  std::vector<std::pair<NodeId, Finish>> requests;
  for (const fragments::Target& target : targets_.nodes) {
    Finish request{target.boot};
    for (const Job& job : jobs) {
      if (!is_hopeless(job) && job.receipt.holders.contains(target.node)) {
        request.fragments.push_back(Fragment::of(job.receipt));
      }
    }
    if (!request.fragments.empty()) requests.emplace_back(target.node, std::move(request));
  }
  Failures failures;
  auto finished = call_all(rpc_, is_away_, std::move(requests), failures);
  for (Job& job : jobs) {
    if (is_hopeless(job)) continue;
    for (const NodeId node : job.receipt.holders.list()) {
      if (std::ranges::count(finished[node], job.receipt.id) == 0) job.leave_out({{node}});
    }
  }
}

}  // namespace tidecp::objects

#include "cluster/leader/supervisor.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cluster/leader/limits.h"

namespace tidecp::leader {
namespace {

constexpr Duration kLeastTick = 50ms;

// The nodes notice a silent peer at slightly different times.
constexpr Duration kLinkPatience = 2s;

// Whether the current attempt has published, or has no need to.
bool is_fruitful(const ledger::State& state) {
  return state.catalog.last() == 0 ||
         (state.latest() != nullptr && state.latest()->attempt == state.attempt);
}

bool is_up_to_date(const ledger::State& state) {
  return is_fruitful(state) && state.published_through() == state.catalog.last();
}

}  // namespace

Supervisor::Supervisor(net::Rpc& rpc, ledger::Ledger& ledger)
    : rpc_(rpc), env_(rpc.env()), self_(rpc.self()), ledger_(ledger) {
  rpc.on<Report>([this](NodeId from, const Report& report) { reports_[from] = report; });
}

void Supervisor::start() {
  env_.spawn([this] { supervise_forever(); });
}

void Supervisor::supervise_forever() {
  consensus::Consensus& consensus = ledger_.consensus();
  const auto& members = ledger_.state().roster.members;
  for (;; env_.sleep(std::max(kLeastTick, report_period(members.size()) / 8))) {
    if (!consensus.is_leader()) {
      reports_.clear();
      wanted_since_.reset();
      ledger_.wait_until(kNever, [&] { return consensus.is_leader(); });
      unhindered_at_ = env_.now();
    }
    try {
      if (const auto record = decide()) ledger_.propose_as_leader(consensus.term(), *record);
    } catch (const Error& error) {
      spdlog::debug("could not record a decision: {}", error.what());
    }
  }
}

std::optional<ledger::Record> Supervisor::decide() {
  const ledger::State& state = ledger_.state();
  if (!state.settings) return std::nullopt;
  std::vector<NodeId> in_touch = *state.workers;
  std::erase_if(in_touch, [this](NodeId node) { return is_stalled(node); });
  suspicion_.watch_pace(reports_, in_touch, ledger_.consensus().applied_index(), env_.now());
  const std::pair awaited(state.attempt, state.latest_version() + 1);
  if (awaited.second != awaited_.second || is_up_to_date(state)) flowed_at_ = env_.now();
  const bool unchanged = std::exchange(awaited_, awaited) == awaited;
  suspicion_.watch_stall(reports_, *state.workers, unchanged && !is_up_to_date(state), env_.now());
  bar_starved_workers();
  survey_if_links_are_cut();
  choose();
  if (!is_held_back_by_own_links()) unhindered_at_ = env_.now();
  if (env_.now() - unhindered_at_ > kLinkPatience) {
    step_down();
    return std::nullopt;
  }
  if (auto attempt = next_attempt()) {
    explain_departures(attempt->workers);
    spdlog::info("computing on {} of {} nodes", attempt->workers.size(),
                 state.roster.members.size());
    return attempt;
  }
  const auto reported = [&](NodeId worker) { return reports_.contains(worker); };
  if (state.workers->empty() || !std::ranges::all_of(*state.workers, reported)) return std::nullopt;
  if (const std::string cause = refusal(state, reports_); cause != state.refusing) {
    cause.empty() ? spdlog::info("taking batches again")
                  : spdlog::warn("refusing batches: {}", cause);
    return ledger::Refuse{cause};
  }
  if (const auto bins = agreed_retention(state, reports_); bins && *bins != state.retained_bins) {
    return ledger::Retain{*bins};
  }
  return std::nullopt;
}

void Supervisor::explain_departures(std::span<const NodeId> staying) const {
  std::map<std::string_view, std::vector<NodeId>> by_cause;
  for (const NodeId node : *ledger_.state().workers) {
    if (std::ranges::binary_search(staying, node) || is_barred(node)) continue;
    by_cause[is_lost(node)           ? "silent or restarted"
             : lossy_.contains(node) ? "losing packets"
                                     : "badly linked"]
        .push_back(node);
  }
  for (const auto& [cause, nodes] : by_cause) {
    spdlog::info("leaving out nodes that are {}: {}", cause, fmt::join(nodes, " "));
  }
}

bool Supervisor::is_heard(NodeId node, Duration within) const {
  return node == self_ || ledger_.consensus().silence(node) < within || is_stalled(node);
}

bool Supervisor::is_lost(NodeId worker) const {
  const ledger::State& state = ledger_.state();
  const ledger::Member* member = state.roster.find(worker);
  if (member == nullptr || member->booted_at > state.attempt) return true;
  const auto report = reports_.find(worker);
  return (report != reports_.end() && report->second.boot != member->boot) ||
         !is_heard(worker, silence_limit(state.roster.members.size()) + forbearance(state));
}

// Nodes that fail together fall silent at slightly different times, hence the shorter limit.
bool Supervisor::is_available(NodeId node, const ledger::Member& member) const {
  const auto report = reports_.find(node);
  return report != reports_.end() && report->second.boot == member.boot &&
         is_heard(node, silence_limit(ledger_.state().roster.members.size()) * 2 / 3);
}

// A bar ends only while versions flow, or two slow nodes could take turns to hold them up.
bool Supervisor::is_barred(NodeId node) const {
  return flowed_at_ < suspicion_.barred_until(node) ||
         (starved_.contains(node) && !ledger_.state().is_worker(node));
}

// A machine that keeps pausing does little work, and still delays every step. It is borne with for
// as long as versions flow.
void Supervisor::bar_starved_workers() {
  const ledger::State& state = ledger_.state();
  starved_ = find_starved(reports_, state.roster.voters(), *state.workers);
  if (env_.now() - flowed_at_ < silence_limit(state.roster.members.size())) return;
  for (const NodeId node : *state.workers) {
    if (starved_.contains(node) && !is_barred(node)) {
      suspicion_.bar(node, "is starved of the processor", env_.now());
    }
  }
}

void Supervisor::choose() {
  const ledger::State& state = ledger_.state();
  const fragments::NodeSet voters = state.roster.voters();
  std::vector<Candidate> candidates;
  std::vector<NodeId> workers;
  for (const auto& [node, member] : state.roster.members) {
    if (!is_available(node, member)) continue;
    candidates.push_back({node, voters.contains(node), state.is_worker(node),
                          is_barred(node) ? Standing::kBarred : Standing::kSound,
                          suspicion_.barred_until(node)});
    if (candidates.back().works) workers.push_back(node);
  }
  lossy_ = find_lossy(reports_, voters, workers);
  for (Candidate& one : candidates) {
    if (lossy_.contains(one.node)) one.standing = Standing::kLossy;
  }
  choice_ = choose_workers(candidates, reports_, voters.size());
}

bool Supervisor::has_stuck_worker() const {
  return std::ranges::any_of(reports_, [&](const auto& report) {
    return report.second.stuck_in == ledger_.state().attempt;
  });
}

std::optional<ledger::Attempt> Supervisor::next_attempt() {
  const ledger::State& state = ledger_.state();
  const size_t nodes = state.roster.members.size();
  const std::vector<NodeId>& chosen = choice_.workers;
  const bool lost = std::ranges::any_of(*state.workers, [&](NodeId node) { return is_lost(node); });
  const bool broken = state.attempt == 0 || lost || has_stuck_worker();
  const bool reshuffled = std::ranges::any_of(state.roster.members, [&](const auto& entry) {
    const auto& [node, member] = entry;
    const bool wanted = std::ranges::binary_search(chosen, node);
    return state.is_worker(node) ? !wanted && is_available(node, member) && !is_borne_with(node)
                                 : wanted;
  });
  if (chosen.empty() || (!broken && !reshuffled)) {
    wanted_since_.reset();
    return std::nullopt;
  }
  if (!wanted_since_) wanted_since_ = env_.now();
  const Duration waited = env_.now() - *wanted_since_;
  if (!broken && waited < forbearance(state)) return std::nullopt;

  // A node that answers but has not reported yet is starting, or about to be found silent.
  const bool unsure = std::ranges::any_of(state.roster.members, [&](const auto& entry) {
    return is_heard(entry.first, silence_limit(nodes)) && !is_available(entry.first, entry.second);
  });
  if (unsure && waited < silence_limit(nodes) * (state.attempt == 0 ? 3 : 1)) return std::nullopt;

  // Each of a survey's findings would start another attempt.
  if (surveyed_at_ && env_.now() < *surveyed_at_) return std::nullopt;

  const bool fruitful = is_fruitful(state);
  if (fruitful) fruitless_attempts_ = 0;
  if (broken) {
    // More accusations may be on their way, and an attempt that keeps failing must not spin.
    const Duration pause = report_period(nodes) * (1 << std::min(fruitless_attempts_, 4));
    if (!lost && state.attempt != 0 && waited < pause) return std::nullopt;
    weigh_accusations();
    choose();
    if (is_cornered()) {
      step_down();
      return std::nullopt;
    }
  } else if (std::ranges::includes(chosen, *state.workers)) {
    const bool busy = !fruitful || is_refreshing(state, reports_);
    if (busy && waited < kRefreshPatience) return std::nullopt;
  }
  bar_badly_linked_workers();
  ++fruitless_attempts_;
  wanted_since_.reset();
  choose();
  return ledger::Attempt{choice_.workers};
}

void Supervisor::weigh_accusations() {
  std::vector<std::pair<NodeId, NodeId>> accusations;
  for (const auto& [node, report] : reports_) {
    if (report.stuck_in == ledger_.state().attempt && report.suspect && !is_lost(*report.suspect) &&
        !is_lost(node)) {
      accusations.emplace_back(node, *report.suspect);
    }
  }
  suspicion_.weigh_accusations(accusations, env_.now());
}

}  // namespace tidecp::leader

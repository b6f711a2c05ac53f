#include "node/query_run.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kPromptAnswer = 4s;  // To a request that takes no work.
constexpr size_t kMostPlacedSources = 1024;

// The tiles that may have cells of the query, by owner.
std::map<NodeId, std::vector<Range>> tiles_for(const query::Query& query,
                                               const partition::Placement& placement) {
  const auto sources = query.keys[0] ? query.keys[0]->listed(kMostPlacedSources) : std::nullopt;
  std::vector<bool> is_needed(placement.size(), !sources);
  for (const Key source : sources.value_or(std::vector<Key>())) {
    const auto [first, end] = placement.tiles_in(slice_of(source));
    std::fill(is_needed.begin() + first, is_needed.begin() + end, true);
  }
  std::map<NodeId, std::vector<Range>> tiles;
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    if (is_needed[tile]) tiles[placement.owner(tile)].push_back(placement.range(tile));
  }
  return tiles;
}

bool lists_every_cell(const query::Query& query, const serve::View& view) {
  return query.group_by.size() == view.notation().schema().modes() &&
         std::ranges::none_of(query.keys, [](const auto& keys) { return keys.has_value(); }) &&
         query.times.contains(tensor::Times{view.info().window_start.value_or(Key())});
}

}  // namespace

QueryRun::QueryRun(Reads& reads, QuerySource& source, query::Effort& effort)
    : reads_(reads),
      source_(source),
      effort_(effort),
      rpc_(reads.site().rpc),
      env_(rpc_.env()),
      state_(reads.site().ledger.state()),
      id_(env_.random() | 1),
      attempt_(state_.work.attempt) {}

void QueryRun::end() {
  net::Calls<EndQuery> calls(rpc_);
  for (const NodeId node : std::exchange(engaged_, {})) calls.add(node, {id_});
}

QueryRun::Outcome QueryRun::run(std::shared_ptr<const serve::View> view,
                                const serve::QueryService::Plan& plan, query::Order order) try {
  view_ = std::move(view);
  prepare(state_.latest_version(), plan);
  if (const Version held = hold(); held != view_->info().version) prepare(held, plan);
  auto tally =
      std::make_unique<query::Tally>(query_.group_by.size(), source_.memory(), effort_.policy());
  add_up(*tally);
  end();
  return {view_, query_, unlocked(env_, [&] {
            return std::exchange(tally, {})->finish(order, effort_, view_->notation().sites());
          })};
} catch (const Error& error) {
  end();
  if (error.code() != Code::kGone) throw;
  // The history of a later version will be there.
  throw Error(Code::kUnavailable, "{}", error.what());
}

void QueryRun::prepare(Version version, const serve::QueryService::Plan& plan) {
  reads_.site().ledger.wait_until(env_.now() + kPromptAnswer,
                                  [&] { return state_.latest_version() >= version; });
  const auto retained = state_.versions.retained.find(version);
  if (retained == state_.versions.retained.end()) {
    throw Error(Code::kUnavailable, "this node has not heard of version {} in time", version);
  }
  const Shared<ledger::Published> published = retained->second.published;
  if (version != view_->info().version) view_ = reads_.open(version, view_->staleness().confirmed);
  env_.unlocked([&] {
    query_ = plan(*view_);
    tiles_ = tiles_for(query_, *published->placement);
  });
  if (view_->info().nonzeros > effort_.policy().most_rows && lists_every_cell(query_, *view_)) {
    query::refuse_rows(effort_.policy());
  }
  const bool needs_history = query_.times.first < published->figures.window_start;
  history_ = needs_history ? reads_.site().archive.hold(*published) : nullptr;
}

// Each owner keeps all versions from its own latest on, so all of them will have the highest.
Version QueryRun::hold() {
  Version version = view_->info().version;
  net::Calls<HoldCells> calls(rpc_);
  for (const auto& [owner, tiles] : tiles_) {
    if (!state_.is_worker(owner)) {
      throw Error(Code::kUnavailable, "the cells of node {} are still being rebuilt", owner);
    }
    calls.add(owner, {id_, version}, net::Route::kByRelay);
    engaged_.insert(owner);
  }
  const Time deadline = env_.now() + kPromptAnswer;
  for (std::set<NodeId> awaited = engaged_; !awaited.empty();) {
    version = std::max(version, next(calls, awaited, deadline).second);
  }
  return version;
}

std::map<NodeId, RunQuery> QueryRun::requests(std::span<const NodeId> readers) const {
  const query::Policy& policy = effort_.policy();
  std::map<NodeId, RunQuery> requests;
  for (const auto& [owner, tiles] : tiles_) requests[owner].tiles = tiles;
  if (history_) {
    for (size_t i = 0; auto& parts : query::deal(*history_, query_, readers.size(), policy)) {
      if (!parts.empty()) requests[readers[i]].history = std::move(parts);
      ++i;
    }
  }
  const Bytes encoded = wire::encode(query_);
  for (auto& [node, request] : requests) {
    request.id = id_;
    request.version = view_->info().version;
    request.query = encoded;
    request.rows = std::max(policy.rows_in_flight / requests.size(), policy.chunk_rows);
  }
  return requests;
}

void QueryRun::add_up(query::Tally& tally) {
  std::vector<NodeId> readers = *state_.work.heirs();
  std::erase_if(readers, [&](NodeId node) { return rpc_.is_unreachable(node); });
  if (readers.empty()) readers.push_back(rpc_.self());
  net::Calls<RunQuery> calls(rpc_);
  std::set<NodeId> awaited;
  for (auto& [node, request] : unlocked(env_, [&] { return requests(readers); })) {
    calls.add(node, std::exchange(request, {}));
    awaited.insert(node);
    engaged_.insert(node);
  }
  while (!awaited.empty()) {
    auto [owner, page] = next(calls, awaited, effort_.deadline() + kPromptAnswer);
    add_rest(owner, std::move(page), tally);
    engaged_.erase(owner);
  }
}

void QueryRun::add_rest(NodeId owner, query::Page page, query::Tally& tally) {
  for (;;) {
    net::Calls<ReadRows> calls(rpc_);
    if (page.end < page.total) calls.add(owner, {id_, page.end, effort_.policy().rows_in_flight});
    env_.unlocked([&] { tally.add(page, effort_); });
    if (page.end == page.total) return;
    std::set<NodeId> awaited{owner};
    page = next(calls, awaited, env_.now() + kPromptAnswer).second;
  }
}

// A worker that fails or restarts ends the attempt, so its silence need not be waited out.
template <class Request>
std::pair<NodeId, typename Request::Reply> QueryRun::next(net::Calls<Request>& calls,
                                                          std::set<NodeId>& awaited,
                                                          Time deadline) {
  for (;;) {
    if (auto answer = calls.next(env_.now() + kTick)) {
      if (answer->error) throw Error(*answer->error);
      awaited.erase(answer->from);
      return {answer->from, *std::move(answer->reply)};
    }
    effort_.insist_on_client();
    for (const NodeId node : awaited) {
      if (rpc_.is_unreachable(node) || state_.work.attempt != attempt_ || env_.now() > deadline) {
        throw Error(Code::kUnavailable, "node {} has some of these cells, and did not answer",
                    node);
      }
    }
  }
}

}  // namespace tidecp::node

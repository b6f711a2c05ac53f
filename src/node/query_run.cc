#include "node/query_run.h"

#include "base/ranges.h"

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
  return query.group_by.size() == view.notation().schema().modes() && query.ends.sets.empty() &&
         std::ranges::none_of(query.keys, [](const auto& keys) { return keys.has_value(); }) &&
         query.times.contains(tensor::Times{view.info().window_start.value_or(Key())});
}

void check_ends(const query::Ends& ends, const ledger::State& state, const query::Policy& policy) {
  constexpr size_t kRangeBytes = 15;  // In a request, of which each worker gets its own.
  size_t ranges = 0;
  for (const flows::KeyRanges& set : ends.sets) ranges += set.all().size();
  if (const size_t nodes = state.work.workers->size();
      ranges * kRangeBytes * nodes > policy.memory_bytes) {
    throw Error(Code::kTooLarge, "these sites and tags have {} networks, too many for {} nodes",
                ranges, nodes);
  }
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

void QueryRun::end(uint64_t id) {
  net::Calls<EndQuery> calls(rpc_);
  for (const NodeId node : engaged_) calls.add(node, {id});
}

QueryRun::Outcome QueryRun::run(std::shared_ptr<const serve::View> view,
                                const serve::QueryService::Plan& plan, query::Order order,
                                std::optional<uint64_t> first_rows) try {
  view_ = std::move(view);
  prepare(state_.latest_version(), plan);
  if (!first_rows && view_->info().nonzeros > effort_.policy().most_rows &&
      lists_every_cell(query_, *view_)) {
    query::refuse_rows(effort_.policy());
  }
  if (const Version held = hold(); held != view_->info().version) prepare(held, plan);
  query::Result rows = first_rows ? this->first_rows(order, *first_rows, view_->info().nonzeros)
                                  : whole_result(order);
  end(id_);
  return {view_, query_, std::move(rows)};
} catch (const Error& error) {
  fail(error);
}

std::shared_ptr<const serve::View> QueryRun::run_several(std::shared_ptr<const serve::View> view,
                                                         const serve::QueryService::Plan& plan,
                                                         Asker asker) try {
  view_ = std::move(view);
  prepare(state_.latest_version(), plan);
  if (const Version held = hold(); held != view_->info().version) prepare(held, plan);
  const query::Query scope = query_;
  env_.unlocked([&] {
    asker(scope, [&](const query::Question& question) {
      query_ = question.query;
      // An owner with no cell of this question is asked all the same, and so keeps its hold.
      Tiles needed = tiles_for(query_, *placement_);
      for (auto& [owner, tiles] : tiles_) tiles = std::move(needed[owner]);
      return locked(env_, [&]() LOCKED {
        return first_rows(question.order, question.most_rows, question.expected_rows);
      });
    });
  });
  end(id_);
  return view_;
} catch (const Error& error) {
  fail(error);
}

void QueryRun::fail(const Error& error) {
  end(id_);
  if (error.code() != Code::kGone) throw Error(error);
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
  placement_ = published->placement;
  env_.unlocked([&] {
    query_ = plan(*view_);
    tiles_ = tiles_for(query_, *placement_);
  });
  check_ends(query_.ends, state_, effort_.policy());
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

// Every owner gets one, which keeps its hold alive even if it has none of those positions.
std::map<NodeId, RunQuery> QueryRun::requests(uint64_t id, Range positions) {
  std::vector<NodeId> readers = *state_.work.heirs();
  std::erase_if(readers, [&](NodeId node) { return rpc_.is_unreachable(node); });
  if (readers.empty()) readers.push_back(rpc_.self());
  const query::Policy& policy = effort_.policy();
  std::map<NodeId, RunQuery> requests;
  env_.unlocked([&] {
    for (const auto& [owner, tiles] : tiles_) {
      const std::span<const Range> wanted = overlapping(tiles, positions);
      requests[owner].tiles = {wanted.begin(), wanted.end()};
    }
    if (history_) {
      for (size_t i = 0; auto& parts : deal(*history_, query_, positions, readers.size(), policy)) {
        if (!parts.empty()) requests[readers[i]].history = std::move(parts);
        ++i;
      }
    }
    const Bytes encoded = wire::encode(query_);
    for (auto& [node, request] : requests) {
      request.id = id;
      request.version = view_->info().version;
      request.query = encoded;
      request.rows = std::max(policy.rows_in_flight / requests.size(), policy.chunk_rows);
    }
  });
  for (const auto& [node, request] : requests) engaged_.insert(node);
  return requests;
}

query::Result QueryRun::whole_result(query::Order order) {
  auto tally =
      std::make_unique<query::Tally>(query_.group_by.size(), source_.memory(), effort_.policy());
  net::Calls<RunQuery> calls(rpc_);
  std::set<NodeId> awaited;
  for (auto& [node, request] : requests(id_, {})) {
    calls.add(node, std::exchange(request, {}));
    awaited.insert(node);
  }
  while (!awaited.empty()) {
    auto [owner, page] = next(calls, awaited, effort_.deadline() + kPromptAnswer);
    add_rest(id_, owner, std::move(page), *tally);
    engaged_.erase(owner);
  }
  return unlocked(env_, [&] {
    return std::exchange(tally, {})->finish(order, effort_, view_->notation().sites());
  });
}

query::Result QueryRun::first_rows(query::Order order, uint64_t count, uint64_t expected_rows) {
  std::optional<query::Result> best(std::in_place, std::vector<Bytes>(), 1, 0, source_.memory());
  const uint64_t most = effort_.policy().most_rows;
  const bool has_source = query::index_of_source(query_).has_value();
  for (query::PartSizes sources(has_source ? expected_rows : 0, most); sources.next();) {
    uint64_t rows_of_sources = 0;
    for (query::PartSizes hashes(has_source ? 0 : expected_rows, most); hashes.next();) {
      query::Part part{*sources.next(), *hashes.next(), order, count};
      best->page(count - 1, 1).for_each([&](auto keys, const query::Total& total) {
        part.worst = {{keys.begin(), keys.end()}, size_by(order, total)};
      });
      try {
        auto [rows, largest_tally] = add_part(part, best->page(0, count));
        best.emplace(std::move(rows));
        hashes.note_done(largest_tally);
        rows_of_sources += largest_tally;
      } catch (const Error& error) {
        effort_.check();
        if (error.code() != Code::kTooLarge || !hashes.shrink()) throw;
      }
    }
    sources.note_done(rows_of_sources);
  }
  return *std::move(best);
}

// Returns the first rows of it and the earlier parts, and the most rows that any node summed.
std::pair<query::Result, uint64_t> QueryRun::add_part(const query::Part& part,
                                                      const query::Page& earlier) try {
  const flows::Sites& sites = view_->notation().sites();
  const query::Part all{.order = part.order, .kept_rows = part.kept_rows};
  const std::array everywhere{Range()};
  const query::PartFilter filter(all, query_, sites, everywhere);
  auto tally = std::make_unique<query::Tally>(query_.group_by.size(), source_.memory(),
                                              effort_.policy(), &filter);
  const Bytes encoded = wire::encode(part);
  net::Calls<RunQueryPart> calls(rpc_);
  std::set<NodeId> awaited;
  for (auto& [node, request] : requests(part_id_ = env_.random(), part.positions())) {
    calls.add(node, {std::exchange(request, {}), id_, encoded, history_ != nullptr});
    awaited.insert(node);
  }
  uint64_t largest = 0;
  while (!awaited.empty()) {
    auto [owner, reply] = next(calls, awaited, effort_.deadline() + kPromptAnswer);
    largest = std::max(largest, reply.rows_summed);
    add_rest(part_id_, owner, std::move(reply.page), *tally);
  }
  return unlocked(env_, [&] {
    tally->add(earlier, effort_);
    query::Result rows = tally->finish(part.order, effort_, sites);
    largest = std::max(largest, std::exchange(tally, {})->rows_summed() - earlier.end);
    return std::pair(std::move(rows), largest);
  });
} catch (const Error&) {
  end(part_id_);
  throw;
}

void QueryRun::add_rest(uint64_t id, NodeId owner, query::Page page, query::Tally& tally) {
  for (;;) {
    net::Calls<ReadRows> calls(rpc_);
    if (page.end < page.total) calls.add(owner, {id, page.end, effort_.policy().rows_in_flight});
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
        rpc_.doubt(node);
        throw Error(Code::kUnavailable, "node {} has some of these cells, and did not answer",
                    node);
      }
    }
  }
}

}  // namespace tidecp::node

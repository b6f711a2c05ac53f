#include "node/query_source.h"

#include <absl/cleanup/cleanup.h>

#include "engine/attempt/tasks.h"
#include "query/scan.h"

namespace tidecp::node {
namespace {

// A query that waited for a task would outlast its hold, and a short one would wait for long ones.
constexpr size_t kMostRunning = 64;

}  // namespace

QuerySource::QuerySource(const engine::Site& site, CellSource& cells, MemoryWatch& watch,
                         const Options& options)
    : site_(site),
      env_(site.rpc.env()),
      cells_(cells),
      watch_(watch),
      memory_limit_(options.memory_limit_bytes),
      policy_(memory_limit_ == 0 ? options.queries : options.queries.within(memory_limit_)) {
  site.rpc.serve<RunQuery>([this](NodeId, const RunQuery& it) LOCKED { return run(it); },
                           kMostRunning);
  site.rpc.serve<ReadRows>([this](NodeId, const ReadRows& it) { return read(it); });
  site.rpc.serve<EndQuery>([this](NodeId, const EndQuery& it) { return end(it.id); });
}

// A node that is full of cells leaves queries half of its spare memory.
query::Memory& QuerySource::memory() {
  if (memory_limit_ > 0) {
    const double most = memory_limit_ * (1 - intake::MemoryPolicy().system_share / 2);
    const double room = std::max<double>(most - env_.memory_bytes(), policy_.least_memory_bytes);
    memory_.set_capacity(std::min<double>(policy_.memory_bytes, memory_.used() + room));
  }
  return memory_;
}

// It waits to hear of the version, without which this node could not find the history either.
CellSource::SharePointer QuerySource::share_for(const RunQuery& request) {
  auto share = cells_.take(request.id, request.version, request.tiles);
  if (request.tiles.empty()) return nullptr;
  if (!share || !query::has_tiles(share->store, request.tiles)) {
    throw Error(Code::kUnavailable, "node {} does not have its cells of version {}",
                site_.rpc.self(), request.version);
  }
  return share;
}

query::Page QuerySource::run(const RunQuery& request) {
  auto share = share_for(request);
  const flows::Schema schema = site_.ledger.state().founding.settings->schema;
  watch_.note_work();
  query::Effort effort = this->effort();
  running_[request.id] = &effort;
  const absl::Cleanup forget = [&] { running_.erase(request.id); };
  std::optional<query::Result> rows;
  const auto work = [&](size_t) { rows.emplace(sum(std::move(share), schema, request, effort)); };
  engine::run_together(env_, 1, work, Priority::kBackground);
  effort.check();
  query::Page page = rows->page(0, request.rows);
  if (page.end < page.total) parts_.put(request.id, *std::move(rows));
  return page;
}

query::Result QuerySource::sum(CellSource::SharePointer share, const flows::Schema& schema,
                               const RunQuery& request, query::Effort& effort) {
  const auto query = wire::decode<query::Query>(request.query);
  query::Tally tally(query.group_by.size(), memory(), policy_);
  if (share)
    query::scan(std::exchange(share, {})->store, schema, request.tiles, query, tally, effort);
  if (!request.history.empty()) query::scan(site_.archive, request.history, query, tally, effort);
  return tally.finish(std::nullopt, effort);
}

query::Page QuerySource::read(const ReadRows& request) {
  const query::Result* rows = parts_.use(request.id);
  if (rows == nullptr) throw Error(Code::kUnavailable, "a node has lost its rows of this query");
  query::Page page = rows->page(request.first, request.rows);
  if (page.end == page.total) parts_.erase(request.id);
  return page;
}

bool QuerySource::end(uint64_t id) {
  cells_.end_hold(id);
  parts_.erase(id);
  if (running_.contains(id)) running_.at(id)->abandon();
  return true;
}

}  // namespace tidecp::node

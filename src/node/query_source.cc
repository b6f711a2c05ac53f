#include "node/query_source.h"

#include <absl/cleanup/cleanup.h>

#include "base/ranges.h"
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
  site.rpc.serve<RunQueryPart>(
      [this](NodeId, const RunQueryPart& it) LOCKED { return run_part(it); }, kMostRunning);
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

// Both wait to hear of the version, without which this node could not find the history either.
query::Page QuerySource::run(const RunQuery& request) {
  return sum(cells_.take(request.id, request.version, request.tiles), request, nullptr, {}).page;
}

RunQueryPart::Reply QuerySource::run_part(const RunQueryPart& request) {
  const RunQuery& run = request.run;
  const auto part = wire::decode<query::Part>(request.part);
  return sum(cells_.borrow(request.hold, run.version, run.tiles, policy_.longest), run, &part,
             request.has_history ? std::vector<Range>() : coalesced(run.tiles));
}

RunQueryPart::Reply QuerySource::sum(CellSource::SharePointer share, const RunQuery& request,
                                     const query::Part* part, std::span<const Range> exclusive) {
  if (request.tiles.empty()) {
    share.reset();
  } else if (!share || !query::has_tiles(share->store, request.tiles)) {
    throw Error(Code::kUnavailable, "node {} does not have its cells of version {}",
                site_.rpc.self(), request.version);
  }
  const flows::Schema schema = site_.ledger.state().founding.settings->schema;
  const flows::Sites sites = site_.ledger.state().sites.known;
  watch_.note_work();
  query::Effort effort = this->effort();
  running_[request.id] = &effort;
  const absl::Cleanup forget = [&] { running_.erase(request.id); };
  const bool is_large =
      request.query.size() > policy_.kLargeQueryRanges * policy_.kEncodedRangeBytes;
  if (is_large &&
      !large_query_ended_->wait_until(effort.deadline(), [&] { return !runs_large_query_; }))
    throw Error(Code::kBusy, "node {} is busy with queries by large sets", site_.rpc.self());
  runs_large_query_ |= is_large;
  const absl::Cleanup let_next_run = [&] {
    runs_large_query_ &= !is_large;
    if (is_large) large_query_ended_->notify();
  };
  std::optional<query::Result> rows;
  RunQueryPart::Reply reply;
  const auto work = [&](size_t) {
    const auto query = wire::decode<query::Query>(request.query);
    std::optional<query::PartFilter> filter;
    if (part != nullptr) filter.emplace(*part, query, sites, exclusive);
    query::Tally tally(query.group_by.size(), memory(), policy_, filter ? &*filter : nullptr);
    query.for_each_pass([&](const query::Query& pass) {
      if (share) query::scan(share->store, schema, request.tiles, pass, tally, effort);
    });
    share = {};
    query.for_each_pass([&](const query::Query& pass) {
      if (!request.history.empty())
        query::scan(site_.archive, request.history, pass, tally, effort);
    });
    rows.emplace(tally.finish(std::nullopt, effort, sites));
    reply.rows_summed = tally.rows_summed();
  };
  engine::run_together(env_, 1, work, Priority::kBackground);
  effort.check();
  reply.page = rows->page(0, request.rows);
  if (reply.page.end < reply.page.total) parts_.put(request.id, *std::move(rows));
  return reply;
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

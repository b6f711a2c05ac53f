#pragma once

#include "node/query_source.h"
#include "node/reads.h"
#include "serve/query_service.h"

namespace tidecp::node {

// One try at a query, from the node that was asked. It has the owners hold their cells, chooses a
// version that all of them have, and adds up their rows. Use it under the node's lock. It borrows
// its arguments.
class QueryRun {
 public:
  struct Outcome {
    std::shared_ptr<const serve::View> view;
    query::Query query;
    query::Result rows;
  };

  QueryRun(Reads& reads, QuerySource& source, query::Effort& effort);

  // Throws kUnavailable if another try may do better. With `first_rows` it finds only so many, of
  // a result of any size. That needs protocol 8.
  Outcome run(std::shared_ptr<const serve::View> view, const serve::QueryService::Plan& plan,
              query::Order order, std::optional<uint64_t> first_rows);

  // The same for several questions of one version, which `asker` puts without the lock. Each must
  // narrow the plan's query, which it is given. Returns the view of that version.
  using Asker = absl::FunctionRef<void(const query::Query&, query::Ask)>;
  std::shared_ptr<const serve::View> run_several(std::shared_ptr<const serve::View> view,
                                                 const serve::QueryService::Plan& plan,
                                                 Asker asker);

 private:
  using Tiles = std::map<NodeId, std::vector<Range>>;

  void prepare(Version version, const serve::QueryService::Plan& plan);
  Version hold();
  void end(uint64_t id);
  [[noreturn]] void fail(const Error& error);
  query::Result whole_result(query::Order order);
  query::Result first_rows(query::Order order, uint64_t count, uint64_t expected_rows);
  std::pair<query::Result, uint64_t> add_part(const query::Part& part, const query::Page& earlier);
  std::map<NodeId, RunQuery> requests(uint64_t id, Range positions);
  void add_rest(uint64_t id, NodeId owner, query::Page page, query::Tally& tally);

  template <class Request>
  std::pair<NodeId, typename Request::Reply> next(net::Calls<Request>& calls,
                                                  std::set<NodeId>& awaited, Time deadline);

  Reads& reads_;
  QuerySource& source_;
  query::Effort& effort_;
  net::Rpc& rpc_;
  Env& env_;
  const ledger::State& state_;
  const uint64_t id_;
  uint64_t part_id_ = 0;
  const ledger::AttemptNumber attempt_;

  std::shared_ptr<const serve::View> view_;
  query::Query query_;
  Shared<partition::Placement> placement_;
  Tiles tiles_;
  std::shared_ptr<const ledger::HistoryView> history_;  // Null if the query needs none.
  std::set<NodeId> engaged_;  // The nodes that keep something for this try.
};

}  // namespace tidecp::node

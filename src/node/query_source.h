#pragma once

#include "node/cell_source.h"
#include "node/expiring.h"
#include "node/memory_watch.h"
#include "query/history_scan.h"

namespace tidecp::node {

// Sums an owner's cells, and some of the history. It keeps the rows that the reply lacks, for
// ReadRows.
struct RunQuery {
  static constexpr net::MessageKind kKind = 110;
  static constexpr Lane kLane = Lane::kRead;
  static constexpr bool kRelayed = true;
  using Reply = query::Page;

  uint64_t id = 0;  // That of a HoldCells, which this ends.
  Version version = 0;
  std::vector<Range> tiles;
  std::vector<query::HistoryPart> history;  // The asker holds them.
  Bytes query;                              // Encoded once for all owners.
  uint64_t rows = 0;
};

// The same for one part of a large result. It needs protocol 8.
struct RunQueryPart {
  static constexpr net::MessageKind kKind = 119;
  static constexpr Lane kLane = Lane::kRead;
  static constexpr bool kRelayed = true;
  struct Reply {
    query::Page page;
    uint64_t rows_summed = 0;
  };

  RunQuery run;              // Each part has an id of its own,
  uint64_t hold = 0;         // and this goes on until an EndQuery names it.
  Bytes part;                // Encoded once for all owners.
  bool has_history = false;  // Any node may then have cells of any row.
};

struct ReadRows {
  static constexpr net::MessageKind kKind = 111;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRelayed = true;
  using Reply = query::Page;

  uint64_t id = 0;
  uint64_t first = 0;
  uint64_t rows = 0;
};

// Frees all that an owner has for a query. If it is lost, that happens a little later.
struct EndQuery {
  static constexpr net::MessageKind kKind = 112;
  static constexpr Lane kLane = Lane::kRead;
  static constexpr bool kRelayed = true;
  using Reply = bool;

  uint64_t id = 0;
};

// This node's part of every node's queries, and the memory and cores that all of them share. Use it
// under the node's lock. It lives as long as the node, and borrows all but the options.
class QuerySource {
 public:
  QuerySource(const engine::Site& site, CellSource& cells, MemoryWatch& watch,
              const Options& options);

  const query::Policy& policy() const { return policy_; }

  // These need no lock.
  query::Effort effort() { return {env_, cores_, policy_}; }
  query::Memory& memory();

 private:
  query::Page run(const RunQuery& request) LOCKED;
  RunQueryPart::Reply run_part(const RunQueryPart& request) LOCKED;
  RunQueryPart::Reply sum(CellSource::SharePointer share, const RunQuery& request,
                          const query::Part* part, std::span<const Range> exclusive) LOCKED;
  query::Page read(const ReadRows& request);
  bool end(uint64_t id);

  const engine::Site& site_;
  Env& env_;
  CellSource& cells_;
  MemoryWatch& watch_;
  const uint64_t memory_limit_;
  const query::Policy policy_;
  query::Memory memory_{policy_.memory_bytes};
  query::Cores cores_{env_, policy_};
  std::map<uint64_t, query::Effort*> running_;
  bool runs_large_query_ = false;
  const std::unique_ptr<Signal> large_query_ended_ = env_.make_signal();
  Expiring<query::Result> parts_{env_, policy_.longest};
};

}  // namespace tidecp::node

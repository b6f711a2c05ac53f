#pragma once

#include "serve/budget.h"
#include "serve/host_sets.h"
#include "serve/limits.h"

namespace tidecp::serve {

// The table of networks. It belongs to no version, and a new one is another object.
class NetworkService {
 public:
  struct Replaced {
    size_t rows = 0;
    std::vector<std::string> ignored_columns;
  };

  virtual ~NetworkService() = default;

  // The one that this node's ledger names. Throws kUnavailable while the node has not read it.
  virtual Shared<networks::Table> known() = 0;

  // The same, as of the call or later.
  virtual Shared<networks::Table> current() = 0;

  // The memory that a table may take, and so may its CSV.
  virtual size_t most_bytes() = 0;

  // Returns once the table is as durable as a batch.
  virtual Replaced replace(Bytes csv) = 0;

  // By the table that is known().
  HostSets host_sets(const flows::Sites& sites) { return host_sets(known(), sites); }
  HostSets host_sets(Shared<networks::Table> table, const flows::Sites& sites) {
    return {cache_, std::move(table), sites};
  }

  // A query copies its sets of hosts at each step, so those with large ones take turns.
  Budget& large_queries() { return large_queries_; }

 private:
  HostSetCache cache_;
  Budget large_queries_{"queries by large sites or tags", 1, kPatience};
};

}  // namespace tidecp::serve

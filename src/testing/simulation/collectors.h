#pragma once

#include "testing/simulation/cluster.h"
#include "testing/simulation/history.h"

namespace tidecp::simulation {

// Clients that keep no state of their own. They race to send a few growing logs by their cursors,
// each of which is the number of rows that the cluster has. They borrow the cluster and the logs.
class Collectors {
 public:
  Collectors(Cluster& cluster, std::map<std::string, Log>& logs) : cluster_(cluster), logs_(logs) {}

  // Appends to one of the logs. Some are silent for so long that their rows expire.
  const std::string& grow(const tensor::Entries& rows);

  // Reads the log's cursor and sends some more rows. Returns whether the cursor showed none to
  // send.
  bool advance(const std::string& producer);

 private:
  void send(const ledger::BatchId& id, size_t from);

  Cluster& cluster_;
  std::map<std::string, Log>& logs_;
  uint64_t starts_ = 0;
};

}  // namespace tidecp::simulation

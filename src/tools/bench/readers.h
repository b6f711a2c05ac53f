#pragma once

#include <thread>

#include "tools/bench/record.h"
#include "tools/client/cluster.h"

namespace tidecp::bench {

// While it lives, a few threads poll `latest`, each through a node of its own, and enter what they
// read in the record. It borrows the cluster and the record.
class Watcher {
 public:
  Watcher(client::Cluster& cluster, Record& record, const std::string& producer);

 private:
  std::vector<std::jthread> threads_;
};

struct ReadLoad {
  size_t readers = 0;
  bool exporter = false;         // One more, who exports the source factor again and again.
  std::vector<Key> hosts;        // The sources whose rows are read.
  bool hosts_are_known = false;  // If so, a 404 for one of them is a fault.
};

struct Reads {
  std::vector<double> seconds;  // For each request, from when it was due until it was answered.
  uint64_t failures = 0;        // Attempts that had to be made again.
  uint64_t error_replies = 0;   // Those of the failures that a node answered.
  uint64_t exports = 0;
  uint64_t exported_bytes = 0;
};

// Analysts, who each make a request a second: the latest version, a component's top labels, and a
// host's row, in turn, whether or not the last has been answered. It borrows the cluster and the
// record.
class Readers {
 public:
  Readers(client::Cluster& cluster, Record& record, std::string producer, ReadLoad load);

  // A request that is still unanswered counts with the time that it has waited.
  Reads stop();

 private:
  void read(size_t reader, Time start, const std::stop_token& stop);
  void export_factor(const std::stop_token& stop);

  client::Cluster& cluster_;
  Record& record_;
  const std::string producer_;
  const ReadLoad load_;
  std::mutex mutex_;
  Reads reads_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidecp::bench

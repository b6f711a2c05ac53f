#pragma once

#include <boost/json/object.hpp>
#include <functional>

#include "tools/client/cluster.h"
#include "tools/generator/spec.h"

namespace tidecp::bench {

struct Plan {
  generator::Spec spec;  // If its entries are zero, the stream is as long as the run needs.
  uint64_t from = 0;     // Entries of the stream that the cluster already holds.
  uint64_t preload = 10'000'000;
  uint64_t rate = 500'000;  // Zero is as fast as accepted.
  double seconds = 30;
  size_t concurrency = 0;
  size_t readers = 20;
  bool exporter = false;
  bool refit = false;
  double patience_seconds = 120;  // For one batch to be acknowledged, and then to be published.

  // Called on a thread of its own, this long into the timed load.
  std::function<void()> fault;
  double fault_seconds = 10;
};

// Preloads the cluster, times a load with readers, and checks the answers. The report's "faults"
// is empty if all were right. Throws if the plan is impossible, or the cluster cannot be used.
boost::json::object run_benchmark(client::Cluster& cluster, Plan plan);

}  // namespace tidecp::bench

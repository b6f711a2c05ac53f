#pragma once

#include <boost/json/object.hpp>

#include "tools/bench/plan.h"
#include "tools/client/cluster.h"

namespace tidecp::bench {

// Preloads the cluster, times a load with readers, and checks the answers. The report's "faults"
// is empty if all were right. Throws if the plan is impossible, or the cluster cannot be used.
boost::json::object run_benchmark(client::Cluster& cluster, Plan plan);

}  // namespace tidecp::bench

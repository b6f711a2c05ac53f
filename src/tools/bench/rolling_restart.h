#pragma once

#include <boost/json/object.hpp>
#include <stop_token>

#include "tools/bench/local_cluster.h"
#include "tools/client/cluster.h"

namespace tidecp::bench {

// Restarts each node in turn as an operator would: SIGTERM, a start once it has ended, and the next
// once all are up. It begins no further node after a stop is requested. Returns how long the steps
// took, and whether a version that was pinned before still has the same hour factor.
boost::json::object restart_in_turn(LocalCluster& local, client::Cluster& cluster,
                                    const std::stop_token& stop);

}  // namespace tidecp::bench

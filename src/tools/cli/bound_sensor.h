#pragma once

#include "tools/client/cluster.h"

namespace tidecp::cli {

// The sensor of an `ingest` that has the usual one. Sites cannot share a sensor, so a token that is
// bound to some gets `usual.SITE`, unless its sites' logs are already stored under the usual name.
std::string sensor_for(client::Cluster& cluster, const std::string& usual, const std::string& site,
                       Duration patience);

}  // namespace tidecp::cli

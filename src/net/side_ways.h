#pragma once

#include "net/post_office.h"

namespace tidecp::net {

// Paths to `peer` by a few other members of the team, for a message that may be stuck on a lossy
// link that has no way round yet. They are drawn anew each time, and open no connection. There are
// none where teams take no detours.
std::vector<Path> side_ways(Rpc& rpc, const Box& box, NodeId peer);

}  // namespace tidecp::net

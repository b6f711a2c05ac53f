#pragma once

// The others may commit a node's boot before its own log has it. So the folder marks each boot
// before it is proposed, and can prove later that it ran the member's last one.

#include "env/env.h"

namespace tidecp::node {

// Gives the network the boots that are marked. Call it before the node calls any peer.
void show_marked_boots(Env& env);

// Marks `next`, and drops all other marks but that of `last`, which the cluster has on record. A
// disk that takes no mark does not hold the node up.
void mark_boot(Env& env, BootId next, BootId last);

}  // namespace tidecp::node

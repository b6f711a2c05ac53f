#pragma once

// How a candidate comes by a better log. One such log ends any poll, even if its owner reaches too
// few nodes to lead. Taking it is safe, because all that a vote relies on is that a node's last
// entry never gets worse except by a leader's word.

#include "consensus/replica.h"

namespace tidecp::consensus {

// Nothing unless `log` is the better.
std::optional<Tail> tail_of(const Log& log, const TailRequest& request);

// Whether the tail makes a better log of the replica's, and keeps what that knows to be committed.
bool improves(const Tail& tail, const Replica& replica);

// It must improve the log.
void adopt(Tail tail, Replica& replica);

}  // namespace tidecp::consensus

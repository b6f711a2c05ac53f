#pragma once

#include "env/env.h"

namespace tidecp::health {

// The few members that watch this one, and that it watches. They lie next to it and far from it, so
// that they are in other zones whether ids go round the zones or fill them in turn. Both lists
// ascend.
std::vector<NodeId> neighbours_of(NodeId node, std::span<const NodeId> members);

// Whether that neighbour's pulses have stopped. A machine that still acknowledges packets gets
// longer, since busy ones stand still for up to a second. Call it about once in a pulse's period.
bool is_silent(NodeId neighbour, Network& network);

}  // namespace tidecp::health

#pragma once

#include "env/env.h"

namespace tidecp::health {

// The few members that watch this one, and that it watches. They lie next to it and far from it, so
// that they are in other zones whether ids go round the zones or fill them in turn. Both lists
// ascend.
std::vector<NodeId> neighbours_of(NodeId node, std::span<const NodeId> members);

// A neighbour is reported as silent once its pulses have stopped for this long.
inline constexpr Duration kSilentPulses = 4 * kPulsePeriod;

}  // namespace tidecp::health

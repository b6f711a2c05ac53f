#pragma once

#include "engine/attempt/share.h"
#include "engine/attempt/tally.h"

namespace tidecp::engine {

// Has the leader publish the staged shares, if the gate is open and they cover the last admission.
// `tallies` are those of all workers. Returns only once the outcome is known, because rows must
// never be staged again under a published name. Only the root calls it.
bool publish(const Attempt& attempt, const Share& share, std::span<const Tally> tallies,
             bool was_staged_early) LOCKED;

}  // namespace tidecp::engine

#pragma once

#include "engine/attempt/share.h"
#include "engine/attempt/site.h"
#include "engine/save/stretch.h"

namespace tidecp::engine {

// Collective. Applies to `share` its part of what the stripes of `stretch` have in `ranges`, which
// are the same on every member.
void replay(const Attempt& attempt, Team& team, const Stretch& stretch,
            std::span<const Range> ranges, Share& share);

}  // namespace tidecp::engine

#pragma once

#include "engine/attempt/share.h"
#include "engine/attempt/site.h"
#include "engine/save/stretch.h"

namespace tidecp::engine {

// Collective. Applies to `share` its part of what the stripes of `stretch` have in `ranges`, which
// are the same on every member.
// It uses the store only once `await_store` has returned.
void replay(const Attempt& attempt, Team& team, const Stretch& stretch,
            std::span<const Range> ranges, absl::FunctionRef<void()> await_store, Share& share);

}  // namespace tidecp::engine

#pragma once

#include "base/types.h"

namespace tidecp {

// What one who has `before` needs to make `now`. It is short if the two are much alike, and empty
// if they are equal.
Bytes delta_of(BytesView now, BytesView before);

// Throws kCorrupt if the delta does not decode.
Bytes patched(BytesView before, BytesView delta);

}  // namespace tidecp

#pragma once

// A full refresh of a large tensor outlasts the room at the gate. A *check* is a probe or a look of
// the live model meanwhile. It changes no rows, and opens the gate if a refit would gain little.

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

enum class Check : uint8_t { kNone, kProbe, kProbeOrLook };

// `all` are this member's cells as of the model, and `recent` the changes that its watch lacks. The
// new watch has them.
Model check(Context context, Model model, const tensor::Cells& all, const tensor::Cells& recent,
            Check kind, uint64_t seed);

}  // namespace tidecp::cp

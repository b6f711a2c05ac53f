#pragma once

#include "base/parallel.h"

namespace tidecp {

// A parallel_for of a few large items. The threads that are left over are divided evenly among the
// items, for the loops that those start. Such an inner loop has slots of its own.
void parallel_teams(size_t items, absl::FunctionRef<void(size_t item, int slot)> body);

}  // namespace tidecp

#pragma once

#include "tools/generator/stream.h"

namespace tidecp::generator {

// Only for the classic stream and its variants, whose campaigns do not overlap.
// The exact fit, to the log1p values of the first `batches` batches, of a model with one component
// for each of the `rank` strongest planted campaigns. So a good refit of that rank does at least as
// well. It holds all of those batches in memory.
double planted_fit(const Stream& stream, uint64_t batches, size_t rank = 32);

}  // namespace tidecp::generator

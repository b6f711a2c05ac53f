#pragma once

#include "tensor/cells/reading.h"
#include "tensor/kernels/block_kernels.h"

namespace tidecp::tensor {

// scatter() on this thread.
void add_all(std::span<const Stretch> stretches, BlockSource read, const Operands& factors,
             int mode, Matrix& out);

// The same on up to so many threads, for any mode.
void add_in_lanes(std::span<const Stretch> stretches, BlockSource read, size_t threads,
                  const Operands& factors, int mode, Matrix& out);

}  // namespace tidecp::tensor

#pragma once

#include "tensor/block_kernels.h"
#include "tensor/reading.h"

namespace tidecp::tensor {

// scatter() on several threads, for any mode.
void add_in_lanes(std::span<const Stretch> stretches, BlockSource read, size_t threads,
                  const Operands& factors, int mode, Matrix& out);

}  // namespace tidecp::tensor

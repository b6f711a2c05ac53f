#pragma once

#include "tensor/cells/reading.h"
#include "tensor/kernels/block_kernels.h"

namespace tidecp::tensor {

// Adds the MTTKRP term of each cell that is read to its row of `out`. The cells are runs.
void scatter(const Cells& cells, Reading reading, const Operands& factors, int mode, Matrix& out);

// The same for stretches of one file, which ascend.
void scatter(std::span<const Stretch> stretches, BlockSource read, const Operands& factors,
             int mode, Matrix& out);

}  // namespace tidecp::tensor

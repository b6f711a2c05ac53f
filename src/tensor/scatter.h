#pragma once

#include "tensor/block_kernels.h"
#include "tensor/reading.h"

namespace tidecp::tensor {

// Adds the MTTKRP term of each cell that is read to its row of `out`.
void scatter(const Cells& cells, Reading reading, const Operands& factors, int mode, Matrix& out);

}  // namespace tidecp::tensor

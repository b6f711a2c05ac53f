#pragma once

#include "tensor/sieve.h"

namespace tidecp::tensor {

// How many lanes, each on a thread, share these cells.
size_t lanes_for(const Cells& cells);

// Changes a block before its terms are added. A lane's blocks come in a fixed order, one at a time.
using BlockEdit = absl::FunctionRef<void(Block& block, size_t lane)>;

// Adds the MTTKRP term of each cell that passes the sieve to its row of `out`. For mode 0, `edit`
// must do nothing.
void scatter(const Cells& cells, const Sieve& sieve, BlockEdit edit, const Operands& factors,
             int mode, Matrix& out);

}  // namespace tidecp::tensor

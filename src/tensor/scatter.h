#pragma once

#include "tensor/block_kernels.h"
#include "tensor/run.h"

namespace tidecp::tensor {

// Which cells' terms count. Calls come from all threads, and may be repeated for a block.
struct Reading {
  // The cells of a run's block that are worth unpacking.
  absl::FunctionRef<Marks(const Run& run, size_t number)> choose;
  // Gets the chosen cells, or some of them. It leaves those that count, with their rows' indexes.
  absl::FunctionRef<void(const Run& run, size_t number, Block& block)> edit;
};

// Adds the MTTKRP term of each cell that is read to its row of `out`.
void scatter(const Cells& cells, Reading reading, const Operands& factors, int mode, Matrix& out);

}  // namespace tidecp::tensor

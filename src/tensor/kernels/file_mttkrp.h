#pragma once

#include "tensor/files/file_sieve.h"

namespace tidecp::tensor {

// Adds the MTTKRP terms of a sieve's cells to `out`.
//
// Where it pays and they fit a budget, it copies a mode's rows into the order of the sieve's
// places, which puts the common ones side by side. In any other mode it finds the row of each
// wanted cell.
void add_mttkrp(const FileSieve& sieve, const Operands& factors, int mode, Matrix& out);

// The same for all of the cells' files.
void add_sealed_mttkrp(const Cells& cells, const Operands& factors, int mode, Matrix& out);

}  // namespace tidecp::tensor

#pragma once

#include "tensor/kernels/block_kernels.h"
#include "tensor/labels/label_set.h"
#include "tensor/runs/run.h"

namespace tidecp::tensor {

// Passes over cells whose rows are all zeros. They are the noise, whose rows would miss the cache.
// Whole blocks go unread if their rows in mode 0 are zeros. The others are sifted by the subsets,
// and by one more mode: that in which a sample finds most such cells, if any has enough to pay. Any
// thread may use it.
class Sieve {
 public:
  // Looks at the modes before `end_mode`, except `unread`.
  Sieve(const Cells& cells, const Operands& factors, int end_mode, int unread);

  // All of a block's cells, or none if it is not worth reading.
  Marks choose(const Run& run, size_t block) const {
    return Marks::first(is_worth_reading(run, block) ? run.block_size(block) : 0);
  }

  // Gives the block the indexes of the factors' rows, and returns the cells that pass.
  Marks sift(Block& block) const;

 private:
  bool is_worth_reading(const Run& run, size_t block) const;
  std::vector<Piece> sample(const Cells& cells) const;

  Subsets subsets_;
  LabelSet sources_;  // The nonzero rows of mode 0,
  int mode_ = 0;
  LabelSet nonzero_;  // and of that mode. Either may be left empty.
};

// Keeps the marked cells.
void keep_cells(const Marks& cells, const Operands& factors, Block& block);

}  // namespace tidecp::tensor

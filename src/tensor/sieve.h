#pragma once

#include <vector>

#include "tensor/block_kernels.h"

namespace tidecp::tensor {

// Drops the cells whose row is all zeros in one mode: the one where a sample finds most such cells,
// if any has enough to pay. Those cells are the noise, whose rows would miss the cache. Any thread
// may use it.
class Sieve {
 public:
  // Looks at the modes before `end_mode`, except `unread`.
  Sieve(const Cells& cells, const Operands& factors, int end_mode, int unread);

  void sift(Block& block) const {
    if (!nonzero_.empty()) sift_block(block, modes_, mode_, nonzero_.data());
  }

 private:
  int modes_;
  int mode_ = 0;
  std::vector<uint32_t> nonzero_;  // A bit for each row.
};

}  // namespace tidecp::tensor

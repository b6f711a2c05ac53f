#pragma once

#include "tensor/block_kernels.h"
#include "tensor/label_set.h"
#include "tensor/piece.h"

namespace tidecp::tensor {

// Passes over cells whose rows are all zeros. They are the noise, whose rows would miss the cache.
// Whole blocks go unread if their rows in mode 0 are zeros. The others are sifted by one mode: that
// in which a sample finds most such cells, if any has enough to pay. Any thread may use it.
class Sieve {
 public:
  // Looks at the modes before `end_mode`, except `unread`.
  Sieve(const Cells& cells, const Operands& factors, int end_mode, int unread);

  // The first block worth reading from `block` to before `end`, or else `end`.
  size_t next_block(const Run& run, size_t block, size_t end) const {
    return sources_.words.empty() ? block : sources_.next_block(run, block, end);
  }

  // Afterwards the indexes are those of the factors' rows.
  void sift(Block& block) const {
    if (!nonzero_.words.empty()) sift_block(block, modes_, mode_, nonzero_.words.data());
    if (subset_ == nullptr) return;
    sift_block(block, modes_, 1, subset_->labels().words.data());
    renumber_block(block, *subset_);
  }

 private:
  std::vector<Piece> sample(const Cells& cells) const;

  int modes_;
  const Subset* subset_;
  LabelSet sources_;  // The nonzero rows of mode 0,
  int mode_ = 0;
  LabelSet nonzero_;  // and of that mode. Either may be left empty.
};

}  // namespace tidecp::tensor

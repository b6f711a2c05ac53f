#pragma once

#include "tensor/cells/stretch.h"
#include "tensor/kernels/block_kernels.h"

namespace tidecp::tensor {

// By mode, the labels whose cells a pass needs. One without a set needs all.
using Wanted = std::array<std::optional<LabelSet>, kMaxModes>;

// The labels that have a row, in the modes before `end_mode`. Unless the mode is `unread`, that row
// must not be all zeros.
Wanted labels_with_rows(const Operands& factors, int end_mode, int unread = -1);

// Reads the wanted cells of one file without translating each, which would miss the cache and cost
// as much as an MTTKRP. A wanted label has a *place*, which is its rank among those of its mode in
// the file's order. It borrows the extents, and any thread may use it.
class FileSieve {
 public:
  // Calls the visitor with a sieve for each of the cells' files that may have a wanted cell.
  static void for_each(const Cells& cells, const Wanted& wanted,
                       absl::FunctionRef<void(const FileSieve&)> visitor);

  std::span<const Stretch> stretches() const { return stretches_; }  // They ascend.
  const Extents& extents() const { return extents_; }

  // For each place of a mode, its label's number in `subset`, or its index if that is null.
  Buffer<Index> rows(int mode, const Subset* subset) const;
  using Rows = std::vector<Buffer<Index>>;
  Rows rows(const Subsets& subsets) const;  // By mode.

  // Returns the wanted cells of a stretch's block. If there are any, it has decoded the block, and
  // given those cells their places.
  Marks sift(const Run& run, size_t number, Block& block) const;

  // The same, but it gives them the rows of their places.
  Marks sift(const Run& run, size_t number, const Rows& rows, Block& block) const;

  // Calls the visitor with just those cells, for each block that has any.
  void read(std::span<const Stretch> some, absl::FunctionRef<void(Block&)> visitor) const;

 private:
  FileSieve(const Extents& extents, const PageFinder& finder, const Wanted& wanted);

  const Extents& extents_;
  std::vector<Stretch> stretches_;
  std::array<std::optional<Subset>, kMaxModes> kept_;  // By number. None if all are wanted.
  int sifted_modes_ = 0;                               // No later mode has such a set.
};

}  // namespace tidecp::tensor

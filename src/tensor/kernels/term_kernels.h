#pragma once

// The inner loop of MTTKRP, on one thread.

#include "tensor/kernels/block_kernels.h"

namespace tidecp::tensor {

// Cells laid out for that loop. Sorted cells come in *groups* that share their first indexes, and a
// group's rows in those modes are read only once.
struct alignas(64) Terms {
  // Another block fits while there are fewer cells than this.
  static constexpr size_t kFull = 112;

  using Column = std::array<uint32_t, 2 * kBlockCells>;

  struct Groups {
    Column ends;  // The last cell of each.
    size_t size = 0;

    std::span<const uint32_t> lasts() const { return {ends.data(), size}; }
  };

  // Of rows, in pairs of floats, which an address can scale for free.
  std::array<Column, kMaxModes> offsets;
  std::array<float, 2 * kBlockCells> values;
  Groups slices;  // These share the first mode,
  Groups fibers;  // and these all but the last.
  size_t size = 0;
  bool has_one_time =
      true;  // All cells have one index in the last mode, as those of a large bin do.

  void clear() {
    size = slices.size = fibers.size = 0;
    has_one_time = true;
  }
};

void append_terms(const Block& block, const Operands& factors, Terms& terms);

// Adds to each cell's row of `out` its value times its rows in the modes other than `mode`. It
// fetches the rows of `next` meanwhile.
void add_terms(const Terms& terms, const Terms& next, const Operands& factors, int mode,
               float* out);

}  // namespace tidecp::tensor

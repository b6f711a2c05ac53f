#pragma once

#include "tensor/loops.h"
#include "tensor/run.h"

namespace tidecp::tensor {

// Adjacent blocks of a run: the unit in which threads share out cells. It borrows the run.
struct Stretch {
  static constexpr size_t kMostBlocks = 32;

  const Run* run;
  size_t first;
  size_t last;  // Not included.

  size_t pieces() const { return std::min(last * kBlockCells, run->size()) - first * kBlockCells; }
};

inline std::vector<Stretch> stretches_of(std::span<const RunPointer> runs) {
  std::vector<Stretch> stretches;
  for (const RunPointer& run : runs) {
    for (size_t first = 0; first < run->blocks(); first += Stretch::kMostBlocks) {
      stretches.push_back(
          {run.get(), first, std::min(first + Stretch::kMostBlocks, run->blocks())});
    }
  }
  return stretches;
}

}  // namespace tidecp::tensor

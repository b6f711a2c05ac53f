#pragma once

#include <span>
#include <vector>

#include "tensor/run.h"

namespace tidecp::tensor {

// Some of a mode's labels, as a bit for each index.
struct LabelSet {
  std::vector<uint32_t> words;

  LabelSet() = default;
  explicit LabelSet(size_t labels) : words((labels + 31) / 32) {}

  void insert(Index index) { words[index / 32] |= 1U << index % 32; }
  bool contains(Index index) const { return (words[index / 32] >> index % 32 & 1) != 0; }

  // For a set in mode 0, by which runs are sorted: the first block from `block` to before `end`
  // that may name one of its labels, or else `end`. It reads no cells.
  size_t next_block(const Run& run, size_t block, size_t end) const;
};

}  // namespace tidecp::tensor

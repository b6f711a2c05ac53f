#pragma once

#include <bit>
#include <vector>

#include "tensor/cells.h"
#include "tensor/matrix.h"
#include "tensor/run.h"

namespace tidecp::tensor {

// Some of a mode's labels, as a bit for each index.
struct LabelSet {
  std::vector<uint32_t> words;

  LabelSet() = default;
  explicit LabelSet(size_t labels) : words((labels + 31) / 32) {}

  static LabelSet of(size_t labels, std::span<const Index> indexes);
  static LabelSet all(size_t labels);

  // The rows that are not all zeros.
  static LabelSet nonzero(const float* rows, size_t stride, size_t count);
  static LabelSet nonzero(const Matrix& matrix) {
    return nonzero(matrix.data(), matrix.stride(), matrix.rows());
  }

  size_t size() const;
  std::vector<Index> indexes() const;  // Ascending.

  // The fewest sets of about equal size, and about `most` at most, that follow each other in order.
  // There is at least one.
  std::vector<LabelSet> split(size_t most) const;

  void operator|=(const LabelSet& other);  // Both are of the same labels.
  void insert(Index index) { words[index / 32] |= 1U << index % 32; }
  void erase(Index index) { words[index / 32] &= ~(1U << index % 32); }
  bool contains(Index index) const { return (words[index / 32] >> index % 32 & 1) != 0; }

  // For a set in mode 0, by which runs are sorted: the first block from `block` to before `end`
  // that may name one of its labels, or else `end`. It reads no cells.
  size_t next_block(const Run& run, size_t block, size_t end) const;
};

// A set whose labels are numbered from zero, in their order.
class Subset {
 public:
  explicit Subset(LabelSet labels);

  const LabelSet& labels() const { return labels_; }
  Index size() const { return size_; }

  // A label that is not in the set gets size().
  Index operator[](Index index) const { return labels_.contains(index) ? before(index) : size_; }

  // How many of the set's labels are below `index`.
  Index before(Index index) const {
    if (index / 32 >= earlier_.size()) return size_;
    return earlier_[index / 32] + std::popcount(labels_.words[index / 32] & ~(~0U << index % 32));
  }

  // Bounds on the labels: the first, and one past the last.
  std::pair<size_t, size_t> span() const { return {first_, end_}; }

  // Whether a block's indexes in a mode may be in the set. It reads no cells.
  bool may_meet(const Run& run, size_t block, int mode) const;

  const Index* earlier() const { return earlier_.data(); }

 private:
  LabelSet labels_;
  std::vector<Index> earlier_;  // How many bits are set before each word.
  Index size_ = 0;
  size_t first_ = 0;
  size_t end_ = 0;
};

using Subsets = std::array<const Subset*, kMaxModes>;  // By mode. Null stands for all labels.

}  // namespace tidecp::tensor

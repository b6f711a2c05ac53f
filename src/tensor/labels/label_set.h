#pragma once

#include <bit>
#include <vector>

#include "tensor/cells/cells.h"
#include "tensor/kernels/matrix.h"
#include "tensor/runs/run.h"

namespace tidecp::tensor {

// Some of a mode's labels, as a bit for each index.
struct LabelSet {
  std::vector<uint32_t> words;

  LabelSet() = default;
  explicit LabelSet(size_t labels) : words((labels + 31) / 32) {}

  static LabelSet of(size_t labels, std::span<const Index> indexes);
  static LabelSet all(size_t labels);

  // Calls come from all threads.
  static LabelSet where(size_t labels, absl::FunctionRef<bool(size_t index)> is_in);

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

  // The same for sources with these keys, in the order of their positions, which is that of files.
  std::vector<LabelSet> split_by_position(size_t most, const Labels& keys) const;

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
  // For 32 labels, so that one load tells whether one is in the set and gives its number.
  struct Word {
    uint32_t bits;
    Index earlier;  // How many bits are set before it.
  };
  static constexpr size_t kSpareWords = 16;  // These follow the last, and have no bit set.

  explicit Subset(LabelSet labels);

  const LabelSet& labels() const { return labels_; }
  Index size() const { return size_; }

  // A label that is not in the set gets size().
  Index operator[](Index index) const { return labels_.contains(index) ? before(index) : size_; }

  // How many of the set's labels are below `index`.
  Index before(Index index) const {
    const Word word = words_[std::min<size_t>(index / 32, words_.size() - 1)];
    return word.earlier + std::popcount(word.bits & ~(~0U << index % 32));
  }

  // Bounds on the labels: the first, and one past the last.
  std::pair<size_t, size_t> span() const { return {first_, end_}; }

  // For a set in mode 0: whether a block may name one of its labels. It reads no cells.
  bool may_meet(const Run& run, size_t block) const;

  const Word* words() const { return words_.data(); }

 private:
  LabelSet labels_;
  std::vector<Word> words_;
  Index size_ = 0;
  size_t first_ = 0;
  size_t end_ = 0;
};

}  // namespace tidecp::tensor

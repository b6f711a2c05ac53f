#pragma once

#include <bit>
#include <span>
#include <vector>

#include "tensor/labels.h"
#include "tensor/run.h"

namespace tidecp::tensor {

// Numbers from zero, in their order, the indexes that some runs name in one mode. Time and memory
// follow the runs' size, however many labels the mode has. Any thread may read it.
class Renumbering {
 public:
  // One for each mode, from one pass over the runs. A mode whose labels are left empty is skipped.
  static std::vector<Renumbering> of(std::span<const RunPointer> runs,
                                     std::span<const Labels> labels);

  // The old indexes, ascending.
  const std::vector<Index>& named() const& { return named_; }
  std::vector<Index> named() && { return std::move(named_); }

  // The keys that are left, by new index.
  std::vector<Key> keys(const Labels& old_keys) const;

  Index operator()(Index old) const {
    if (marks_.empty()) return std::ranges::lower_bound(named_, old) - named_.begin();
    return earlier_[old / 64] + std::popcount(marks_[old / 64] & ((uint64_t{1} << old % 64) - 1));
  }

  // The same for many, in place.
  void apply(std::span<Index> indexes) const;

 private:
  void list(std::span<const RunPointer> runs, int mode);
  void mark(std::span<const uint8_t> seen);
  void list_marks();

  std::vector<Index> named_;
  std::vector<uint64_t> marks_;  // A bit for each label, unless they far outnumber the pieces.
  std::vector<Index> earlier_;   // How many bits are set before each word.
};

// The run with each mode's indexes renumbered.
RunPointer renumber(const Run& run, Run::Kind kind, std::span<const Renumbering> modes);

// The pieces, no longer sorted, with index i of a mode replaced by indexes[mode][i].
std::vector<Piece> translate(const Run& run, std::span<const std::vector<Index>> indexes);

}  // namespace tidecp::tensor

#pragma once

#include <bit>
#include <span>
#include <vector>

#include "tensor/files/extent.h"

namespace tidecp::tensor {

// Numbers from zero, in their order, the indexes that some runs name in one mode. Time and memory
// follow the runs' size, however many labels the mode has. Any thread may read it.
class Renumbering {
 public:
  // What counts as named by extents that are not the whole of their file.
  enum class Files : uint8_t {
    kExact,   // Their own labels. The first call for those extents reads them.
    kUnread,  // All that their binding has.
  };

  // One for each mode, from one pass over the runs. A mode whose labels are left empty is skipped.
  static std::vector<Renumbering> of(std::span<const RunPointer> runs,
                                     std::span<const Labels> labels,
                                     std::span<const ExtentPointer> extents = {},
                                     Files files = Files::kExact);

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

  // The same for any indexes. One that is not named becomes Dictionary::kAbsent.
  void apply_if_named(std::span<Index> indexes) const;

 private:
  static void mark_file(const Extents& extents, Files files, std::span<Renumbering> modes);

  void list(std::span<const RunPointer> runs, int mode);
  void list_marks();

  std::vector<Index> named_;
  std::vector<uint64_t> marks_;  // A bit for each label, unless they far outnumber the pieces.
  std::vector<Index> earlier_;   // How many bits are set before each word.
};

// The run with each mode's indexes renumbered.
RunPointer renumber(const Run& run, Run::Kind kind, std::span<const Renumbering> modes);

// The extents with each mode's indexes renumbered, so that they are those of `labels`.
Extents renumber(std::span<const ExtentPointer> extents, const std::vector<Labels>& labels,
                 std::span<const Renumbering> modes);

// The pieces, no longer sorted, with index i of a mode replaced by indexes[mode][i].
std::vector<Piece> translate(const Run& run, std::span<const std::vector<Index>> indexes);

}  // namespace tidecp::tensor

#pragma once

// Reading cells source by source, each cell once, from its oldest count to its newest. These work
// on one thread. A visitor gets sorted tables, which it may change.

#include "tensor/labels/label_set.h"
#include "tensor/store/tile.h"

namespace tidecp::tensor {

// The cells whose label in `mode` is one of `labels`, which it borrows. Null stands for all cells.
struct Selection {
  int mode = 0;
  const LabelSet* labels = nullptr;

  // The same cells in a file's own terms, by which the others are passed over far sooner.
  struct InFile {
    std::vector<uint32_t> pages;  // Ascending.
    LabelSet numbers;
  };
  const std::map<const Binding*, InFile>* in_files = nullptr;

  // The starts of some slices, ascending. Only walk_unsorted() heeds them, and leaves them out.
  std::span<const Position> skipped;

  bool skips(Position slice) const { return std::ranges::binary_search(skipped, slice); }
};

// Sources come in *batches* of whole slices, which ascend by position. The tables of a batch follow
// each other in sorted order, and then end_batch() is called. It holds a few pages of each extent,
// a copy of the small and the young runs, and a batch, which is packed if a slice makes it large.
void walk_by_position(const Runs& runs, const Extents& extents, const Labels& sources,
                      Selection selection, absl::FunctionRef<void(Table&)> visitor,
                      absl::FunctionRef<void()> end_batch);

// Sources come in any order, and the cells of each follow each other in sorted order.
void walk(const Tile& tile, const Labels& sources, Selection selection,
          absl::FunctionRef<void(Table&)> visitor);

// Some adjacent rows of a table, which have one source. Those of a file lack the columns that say
// the same in every row, so that a page of each file fits the processor's own cache.
struct Streak {
  const Table& table;
  size_t first;
  size_t end;
  Index source;               // Mode 0 may be unset.
  bool has_old_counts;        // Otherwise they are zero, and may be unset.
  std::optional<Index> time;  // If all rows have this one, the last mode may be unset.

  void append_to(Table& whole) const;
};

// These two sort and join nothing. A cell may come several times, its newest count last.
// end_slice() is called between sources, unless they share a slice, and after the last.
using StreakVisitor = absl::FunctionRef<void(const Streak&)>;
void walk_unsorted(const Tile& tile, const Labels& sources, Selection selection,
                   StreakVisitor visitor, absl::FunctionRef<void()> end_slice);
void walk_source(const Tile& tile, std::span<const Labels> labels, Index source,
                 StreakVisitor visitor);

// Sorted runs, oldest first, that have all of the tile's pieces of one source, and maybe others.
Runs runs_with_source(const Tile& tile, Key source);

}  // namespace tidecp::tensor

#include "tensor/cells/walk.h"

#include <deque>

#include "tensor/cells/stretch.h"
#include "tensor/kernels/block_kernels.h"
#include "tensor/labels/renumbering.h"
#include "tensor/runs/merge.h"
#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

// No slice starts here.
constexpr Position kAfterAllSlices = ~Position{0};

// A batch of this many cells stays in the processor's own cache.
constexpr size_t kBatchCells = 4096;

// Most blocks are left after a look at one column.
void append_selected(const Run& run, size_t number, Selection selection, Table& table) {
  if (selection.labels == nullptr) return run.append_blocks(number, number + 1, table);
  Block block;
  block.size = run.block_size(number);
  run.read_ahead(number);
  run.decode(number, selection.mode, block.index[selection.mode]);
  run.append_marked(number, cells_in(block, selection.mode, selection.labels->words.data()), table);
}

Runs selected(Runs runs, Selection selection) {
  if (selection.labels == nullptr) return runs;
  for (RunPointer& run : runs) {
    RunBuilder builder(run->kind().as(Run::Role::kPassing, 0), 0);
    Table table(run->kind().modes);
    for (size_t block = 0; block < run->blocks(); ++block) {
      table.resize(0);
      append_selected(*run, block, selection, table);
      builder.add(table);
    }
    run = builder.finish();
  }
  std::erase(runs, nullptr);
  return runs;
}

// Gives an extent's cells slice by slice. It borrows the extent.
class ExtentCursor {
 public:
  ExtentCursor(const Extent& extent, std::vector<uint32_t> pages, Selection selection)
      : extent_(extent),
        pages_(std::move(pages)),
        selection_(selection),
        cells_(extent.kind().modes) {
    if (selection.in_files != nullptr) {
      const Selection::InFile& own = selection.in_files->at(&extent.binding());
      std::erase_if(pages_,
                    [&](uint32_t it) { return !std::ranges::binary_search(own.pages, it); });
      selection_.labels = &own.numbers;
    }
    std::erase_if(pages_, [&](uint32_t page) {
      const auto [first, last] = extent.file()->page_range(page);
      return (first & kSliceMask) == (last & kSliceMask) && selection.skips(first & kSliceMask);
    });
    refill();
  }

  Position slice() const { return sources_.empty() ? kAfterAllSlices : sources_.back().slice; }

  // Gives some cells of that slice, and moves on.
  void take(StreakVisitor visitor) {
    visitor(cells_, sources_.back().first, sources_.back().end);
    skip();
  }
  void skip() {
    sources_.pop_back();
    refill();
  }

 private:
  static constexpr size_t kPagesAhead = 16;

  struct Source {
    Position slice;
    size_t first;  // Its rows of `cells_`.
    size_t end;
  };

  void read(uint32_t page) {
    cells_.resize(0);
    const auto append = [&](const Run& run) {
      for (size_t i = 0; i < run.blocks(); ++i) append_selected(run, i, selection_, cells_);
    };
    if (selection_.in_files == nullptr && selection_.labels != nullptr)
      return extent_.read({&page, 1}, append);
    extent_.read_numbered({&page, 1}, append);
    for (int mode = 0; mode < cells_.modes; ++mode) {
      for (size_t first = 0; first < cells_.size(); first += kBlockCells)
        extent_.binding().translate(mode, tensor::slice(cells_.index[mode], first, kBlockCells));
    }
  }

  void refill() {
    for (; sources_.empty() && next_page_ < pages_.size(); ++next_page_) {
      if (next_page_ % kPagesAhead == 0) {
        extent_.file()->read_ahead(tensor::slice(pages_, next_page_, 2 * kPagesAhead));
      }
      read(pages_[next_page_]);
      const Labels& keys = extent_.binding().labels()[0];
      for_each_streak(std::span(cells_.index[0]), [&](size_t first, size_t end) {
        keys.prefetch(cells_.index[0][first]);
        sources_.push_back({0, first, end});
      });
      for (Source& it : sources_) it.slice = row_position(0, keys[cells_.index[0][it.first]]);
      std::ranges::sort(sources_, std::greater(), &Source::slice);
    }
  }

  const Extent& extent_;
  std::vector<uint32_t> pages_;
  Selection selection_;
  size_t next_page_ = 0;
  Table cells_;
  std::vector<Source> sources_;  // Those of `cells_` that are left. The next is the last.
};

void give_source(const Run& run, Index source, Table& room, StreakVisitor visitor) {
  constexpr size_t kBlocksAtOnce = 64;
  const Tuple from{source};
  const Tuple end{source + 1};
  if (!run.overlaps(from, end)) return;
  const size_t end_block = run.block_of(end) + 1;
  for (size_t block = run.block_of(from); block < end_block; block += kBlocksAtOnce) {
    room.resize(0);
    run.append_blocks(block, std::min(block + kBlocksAtOnce, end_block), room);
    const size_t first = room.lower_bound(from, 0, room.size());
    if (const size_t last = room.lower_bound(end, first, room.size()); first < last)
      visitor(room, first, last);
  }
}

// Gives the pieces of some runs slice by slice.
class RunCursor {
 public:
  RunCursor(const Runs& runs, const Labels& keys, int modes) : pieces_(modes) {
    if (runs.empty()) return;
    // Each source is searched for in each run, so the small ones are merged. A tight run is older
    // than any that shares a cell with it.
    constexpr size_t kLeastUnmerged = size_t{1} << 16;
    Runs small;
    for (const RunPointer& run : runs) {
      (run->kind().is_tight() && run->size() >= kLeastUnmerged ? runs_ : small).push_back(run);
    }
    runs_.push_back(merge(small, runs[0]->kind().as(Run::Role::kSealed, 0), count_pieces(small)));
    std::erase(runs_, nullptr);
    const std::vector<Renumbering> named = Renumbering::of(runs_, {&keys, 1});
    for (const Index source : named[0].named()) {
      sources_.emplace_back(row_position(0, keys[source]), source);
    }
    std::ranges::sort(sources_, std::greater());
  }

  Position slice() const { return sources_.empty() ? kAfterAllSlices : sources_.back().first; }

  // Gives the pieces of one source of that slice, and moves on.
  void take(StreakVisitor visitor) {
    for (const RunPointer& run : runs_) give_source(*run, sources_.back().second, pieces_, visitor);
    skip();
  }
  void skip() { sources_.pop_back(); }

 private:
  Table pieces_;
  Runs runs_;
  std::vector<std::pair<Position, Index>> sources_;  // Those that are left. The next is the last.
};

// A batch has few sources. With their ranks in place of their indexes a cell fits the word that the
// sort compares, so the cells of a fibre do not tie.
void sort_batch(Table& batch, Table& sorted) {
  const std::span<Index> column = batch.index[0];
  std::vector<std::tuple<Index, uint32_t, uint32_t>> streaks;
  for_each_streak(column, [&](size_t first, size_t end) {
    streaks.emplace_back(column[first], first, end - first);
  });
  std::ranges::sort(streaks);
  std::vector<Index> sources;
  for (const auto& [source, first, size] : streaks) {
    if (sources.empty() || sources.back() != source) sources.push_back(source);
    std::ranges::fill(column.subspan(first, size), sources.size() - 1);
  }
  sort_and_join(batch, sorted);
  translate(sources.data(), sorted.index[0]);
  batch.resize(0);
}

Extents by_time(Extents extents) {
  std::ranges::stable_sort(extents, {}, [](const ExtentPointer& it) { return it->times().first; });
  return extents;
}

void give_merged(const Runs& runs, absl::FunctionRef<void(Table&)> visitor) {
  Merger merger(runs);
  while (Table* table = merger.next_table()) visitor(*table);
}

// An extent's cells are older than any piece of a run.
void walk_slices(const Runs& runs, const Extents& extents, const Labels& sources,
                 Selection selection, StreakVisitor visitor, absl::FunctionRef<void()> end_slice) {
  const PageFinder finder(extents, sources, selection.mode == 0 ? selection.labels : nullptr);
  std::deque<ExtentCursor> in_files;
  for (const ExtentPointer& extent : by_time(extents)) {
    in_files.emplace_back(*extent, finder.pages_of(*extent), selection);
  }
  RunCursor in_memory(selected(runs, selection), sources,
                      (runs.empty() ? extents[0]->kind() : runs[0]->kind()).modes);
  for (Position slice = 0; slice != kAfterAllSlices;) {
    Position next = kAfterAllSlices;
    const bool is_skipped = selection.skips(slice);
    for (ExtentCursor& cursor : in_files) {
      while (cursor.slice() == slice) is_skipped ? cursor.skip() : cursor.take(visitor);
      next = std::min(next, cursor.slice());
    }
    while (in_memory.slice() == slice) is_skipped ? in_memory.skip() : in_memory.take(visitor);
    slice = std::min(next, in_memory.slice());
    end_slice();
  }
}

}  // namespace

void walk_by_position(const Runs& runs, const Extents& extents, const Labels& sources,
                      Selection selection, absl::FunctionRef<void(Table&)> visitor,
                      absl::FunctionRef<void()> end_batch) {
  if (runs.empty() && extents.empty()) return;
  const Run::Kind kind =
      runs.empty() ? extents[0]->kind() : runs[0]->kind().as(Run::Role::kPassing, 0);
  RunSorter batch(kind);
  Table sorted(kind.modes);
  const auto give = [&](size_t least_cells) {
    Table& unpacked = batch.table();
    if (batch.has_packed()) {
      give_merged(batch.finish(), visitor);
      end_batch();
    } else if (unpacked.size() >= least_cells) {
      sort_batch(unpacked, sorted);
      visitor(sorted);
      end_batch();
    }
  };
  const auto add = [&](const Table& it, size_t first, size_t end) {
    batch.table().append(it, first, end);
  };
  walk_slices(runs, extents, sources, selection, add, [&] { give(kBatchCells); });
  give(1);
}

void walk_unsorted(const Tile& tile, const Labels& sources, Selection selection,
                   StreakVisitor visitor, absl::FunctionRef<void()> end_slice) {
  if (!tile.extents.empty())
    return walk_slices(tile.unsealed_runs(), tile.extents, sources, selection, visitor, end_slice);
  std::optional<Index> source;
  give_merged(selected(tile.unsealed_runs(), selection), [&](Table& table) {
    for_each_streak(std::span(table.index[0]), [&](size_t first, size_t end) {
      if (std::exchange(source, table.index[0][first]) != table.index[0][first]) end_slice();
      if (selection.skipped.empty() || !selection.skips(row_position(0, sources[*source])))
        visitor(table, first, end);
    });
  });
  end_slice();
}

void walk_source(const Tile& tile, std::span<const Labels> labels, Index source,
                 StreakVisitor visitor) {
  const Range slice = slice_of(labels[0][source]);
  for (const ExtentPointer& it : tile.extents) it->file()->read_ahead(it->pages(slice));
  Table cells(static_cast<int>(labels.size()));
  for (const ExtentPointer& extent : by_time(tile.extents)) {
    const Binding& binding = extent->binding();
    extent->read_numbered(extent->pages(slice), [&](const Run& page) {
      cells.resize(0);
      for (size_t block = 0; block < page.blocks(); ++block) {
        std::array<Index, kBlockCells> sources{};
        page.decode(block, 0, sources);
        binding.translate(0, std::span(sources).first(page.block_size(block)));
        Marks own = numbers_like(sources, UINT32_MAX, source);
        own &= Marks::first(page.block_size(block));
        page.append_marked(block, own, cells);
      }
      if (cells.size() == 0) return;
      for (int mode = 0; mode < cells.modes; ++mode) binding.translate(mode, cells.index[mode]);
      visitor(cells, 0, cells.size());
    });
  }
  for (const RunPointer& run : tile.unsealed_runs()) give_source(*run, source, cells, visitor);
}

void walk(const Tile& tile, const Labels& sources, Selection selection,
          absl::FunctionRef<void(Table&)> visitor) {
  if (tile.extents.empty()) return give_merged(selected(tile.unsealed_runs(), selection), visitor);
  walk_by_position(tile.unsealed_runs(), tile.extents, sources, selection, visitor, [] {});
}

Runs runs_with_source(const Tile& tile, Key source) {
  if (tile.extents.empty()) return tile.unsealed_runs();
  for (const ExtentPointer& extent : tile.extents) {
    extent->file()->read_ahead(extent->pages(slice_of(source)));
  }
  RunSorter sorter(tile.extents[0]->kind());
  for (const ExtentPointer& extent : tile.extents) extent->load_source(source, sorter);
  Runs runs = sorter.finish();
  std::ranges::move(tile.unsealed_runs(), std::back_inserter(runs));
  return runs;
}

}  // namespace tidecp::tensor

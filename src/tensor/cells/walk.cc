#include "tensor/cells/walk.h"

#include <deque>

#include "tensor/cells/stretch.h"
#include "tensor/kernels/block_kernels.h"
#include "tensor/runs/merge.h"
#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

// No slice starts here.
constexpr Position kAfterAllSlices = ~Position{0};

// A batch of this many cells stays in the processor's own cache.
constexpr size_t kBatchCells = 4096;

constexpr size_t kBlocksAtOnce = 64;

// Most blocks are left after a look at one column.
void append_selected(const Run& run, size_t number, Selection selection, Table& table) {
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

// The selected cells of one page at a time, as the table of Streaks. It borrows its arguments.
class PageReader {
 public:
  struct Source {
    Position slice;
    Index index;
    uint32_t first;  // Its rows.
    uint32_t end;
  };

  // `is_numbered` says that the selection's labels are the file's numbers.
  PageReader(const Extent& extent, Selection selection, bool is_numbered)
      : extent_(extent),
        binding_(extent.binding()),
        selection_(selection),
        is_numbered_(is_numbered),
        cells_(extent.kind().modes) {
    if (const std::span times = binding_.indexes(cells_.modes - 1); times.size() == 1)
      time_ = times.front();
  }

  PageReader(const Extent& extent, Index source) : PageReader(extent, {}, false) {
    only_source_ = source;
  }

  // Replaces `sources` by those of the page, the last slice first.
  void read(uint32_t page, std::vector<Source>& sources) {
    cells_.resize(0);
    sources.clear();
    extent_.read_numbered({&page, 1}, [&](const Run& run) {
      for (size_t block = 0; block < run.blocks(); ++block) add_block(run, block, sources);
    });
    for (int mode = 1; mode < set_modes(); ++mode)
      translate(binding_.indexes(mode).data(), cells_.index[mode]);
    const Labels& keys = binding_.labels()[0];
    for (Source& it : sources) keys.prefetch(it.index = binding_.indexes(0)[it.index]);
    for (Source& it : sources) it.slice = row_position(0, keys[it.index]);
    std::ranges::sort(sources, std::greater(), &Source::slice);
  }

  Streak streak_of(const Source& it) const {
    return {cells_, it.first, it.end, it.index, false, time_};
  }

  void prefetch(const Source& it) const {
    constexpr uint32_t kMostRows = 128;
    for (uint32_t row = it.first; row < std::min(it.end, it.first + kMostRows); row += 16) {
      for (int mode = 1; mode < set_modes(); ++mode) __builtin_prefetch(&cells_.index[mode][row]);
      __builtin_prefetch(&cells_.after[row]);
      __builtin_prefetch(cells_.after.data() + row + 8);
    }
  }

 private:
  int set_modes() const { return cells_.modes - int{time_.has_value()}; }

  // Most blocks are left after a look at one column.
  Marks selected(const Run& run, size_t number) {
    block_.size = run.block_size(number);
    Marks marks = Marks::first(block_.size);
    if (selection_.labels == nullptr && !only_source_) return marks;
    std::array<Index, kBlockCells>& column = block_.index[selection_.mode];
    run.decode(number, selection_.mode, column);
    if (!is_numbered_) binding_.translate(selection_.mode, slice(column, 0, block_.size));
    marks &= only_source_ ? numbers_like(column, UINT32_MAX, *only_source_)
                          : cells_in(block_, selection_.mode, selection_.labels->words.data());
    return marks;
  }

  // It leaves the file's numbers, whose indexes arrive in the cache during the later blocks.
  void add_block(const Run& run, size_t number, std::vector<Source>& sources) {
    const Marks marks = selected(run, number);
    if (marks.empty()) return;
    const size_t first = cells_.size();
    cells_.resize(first + kBlockCells);
    double* const counts = &cells_.after[first];
    run.counts(number).second.counts(counts);
    time_ ? run.decode_modes(number, 0, set_modes(), block_) : run.decode_indexes(number, block_);
    if (marks != Marks::first(block_.size)) {
      size_t row = 0;
      marks.for_each([&](size_t i) { counts[row++] = counts[i]; });
      sift_block(block_, set_modes(), marks);
    }
    for (int mode = 1; mode < set_modes(); ++mode)
      std::ranges::copy(block_.index[mode], &cells_.index[mode][first]);
    cells_.resize(first + block_.size);
    const Index* const seconds = binding_.indexes(1).data();
    for (const Index it : slice(block_.index[1], 0, block_.size))
      __builtin_prefetch(seconds + it, 0, 2);
    for_each_group(slice(block_.index[0], 0, block_.size), [&](size_t start, size_t end) {
      const Index source = block_.index[0][start];
      if (sources.empty() || sources.back().index != source) {
        __builtin_prefetch(&binding_.indexes(0)[source]);
        sources.push_back({.index = source, .first = static_cast<uint32_t>(first + start)});
      }
      sources.back().end = first + end;
    });
  }

  const Extent& extent_;
  const Binding& binding_;
  const Selection selection_;
  const bool is_numbered_;
  std::optional<Index> only_source_;
  std::optional<Index> time_;
  Table cells_;
  Block block_{};
};

// Gives an extent's cells slice by slice. It borrows the extent.
class ExtentCursor {
 public:
  ExtentCursor(const Extent& extent, std::vector<uint32_t> pages, Selection selection)
      : file_(*extent.file()),
        pages_(std::move(pages)),
        reader_(extent, in_terms_of(extent, selection), selection.in_files != nullptr) {
    if (selection.in_files != nullptr) {
      const std::vector<uint32_t>& own = selection.in_files->at(&extent.binding()).pages;
      std::erase_if(pages_, [&](uint32_t it) { return !std::ranges::binary_search(own, it); });
    }
    std::erase_if(pages_, [&](uint32_t page) {
      const auto [first, last] = file_.page_range(page);
      return (first & kSliceMask) == (last & kSliceMask) && selection.skips(first & kSliceMask);
    });
    refill();
  }

  Position slice() const { return sources_.empty() ? kAfterAllSlices : sources_.back().slice; }

  // Gives some cells of that slice, and moves on.
  void take(StreakVisitor visitor) {
    visitor(reader_.streak_of(sources_.back()));
    skip();
    if (!sources_.empty()) reader_.prefetch(sources_.back());
  }
  void skip() {
    sources_.pop_back();
    refill();
  }

 private:
  static constexpr size_t kPagesAhead = 16;

  static Selection in_terms_of(const Extent& extent, Selection selection) {
    if (selection.in_files != nullptr)
      selection.labels = &selection.in_files->at(&extent.binding()).numbers;
    return selection;
  }

  void refill() {
    for (; sources_.empty() && next_page_ < pages_.size(); ++next_page_) {
      if (next_page_ % kPagesAhead == 0)
        file_.read_ahead(tensor::slice(pages_, next_page_, 2 * kPagesAhead));
      reader_.read(pages_[next_page_], sources_);
    }
  }

  const CellFile& file_;
  std::vector<uint32_t> pages_;
  size_t next_page_ = 0;
  PageReader reader_;
  std::vector<PageReader::Source> sources_;  // Those of the page that are left.
};

void give_source(const Run& run, Index source, Table& room, StreakVisitor visitor) {
  const Tuple from{source};
  const Tuple end{source + 1};
  if (!run.overlaps(from, end)) return;
  const size_t end_block = run.block_of(end) + 1;
  for (size_t block = run.block_of(from); block < end_block; block += kBlocksAtOnce) {
    room.resize(0);
    run.append_blocks(block, std::min(block + kBlocksAtOnce, end_block), room);
    const size_t first = room.lower_bound(from, 0, room.size());
    if (const size_t last = room.lower_bound(end, first, room.size()); first < last)
      visitor({room, first, last, source, true});
  }
}

// Gives the pieces of some runs slice by slice.
class RunCursor {
 public:
  RunCursor(const Runs& runs, const Labels& keys, int modes) : pieces_(modes) {
    if (runs.empty()) return;
    // Each source costs a block of each run, so the small ones are merged. A tight run is older
    // than any that shares a cell with it.
    constexpr size_t kLeastUnmerged = size_t{1} << 16;
    Runs small;
    for (const RunPointer& run : runs) {
      (run->kind().is_tight() && run->size() >= kLeastUnmerged ? runs_ : small).push_back(run);
    }
    runs_.push_back(merge(small, runs[0]->kind().as(Run::Role::kPassing, 0), count_pieces(small)));
    std::erase(runs_, nullptr);
    for (uint32_t run = 0; run < runs_.size(); ++run) list_sources(run, keys);
    for (Source& it : sources_) it.slice = row_position(0, keys[it.index]);
    std::ranges::sort(sources_, std::greater(),
                      [](const Source& it) { return std::tuple(it.slice, it.index, it.run); });
  }

  Position slice() const { return sources_.empty() ? kAfterAllSlices : sources_.back().slice; }

  // Gives the pieces that one run has of one source of that slice, and moves on.
  void take(StreakVisitor visitor) {
    const Source it = sources_.back();
    skip();
    if (!sources_.empty())
      runs_[sources_.back().run]->prefetch(sources_.back().first / kBlockCells);
    for (size_t first = it.first; first < it.end;) {
      const size_t block = first / kBlockCells;
      const size_t end = std::min(it.end, (block + kBlocksAtOnce) * kBlockCells);
      pieces_.resize(0);
      runs_[it.run]->append_blocks(block, divide_up(end, kBlockCells), pieces_);
      visitor({pieces_, first % kBlockCells, end - block * kBlockCells, it.index, true});
      first = end;
    }
  }
  void skip() { sources_.pop_back(); }

 private:
  struct Source {
    Position slice;
    Index index;
    uint32_t run;
    size_t first;  // Its pieces there.
    size_t end;
  };

  void list_sources(uint32_t number, const Labels& keys) {
    const Run& run = *runs_[number];
    std::array<Index, kBlockCells> column;
    for (size_t block = 0; block < run.blocks(); ++block) {
      run.decode(block, 0, column);
      const size_t start = block * kBlockCells;
      for_each_group(tensor::slice(column, 0, run.block_size(block)),
                     [&](size_t first, size_t end) {
                       if (start + first == 0 || sources_.back().index != column[first]) {
                         keys.prefetch(column[first]);
                         sources_.push_back({0, column[first], number, start + first});
                       }
                       sources_.back().end = start + end;
                     });
    }
  }

  Table pieces_;
  Runs runs_;
  std::vector<Source> sources_;  // Those that are left. The next is the last.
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

void Streak::append_to(Table& whole) const {
  const size_t held = whole.size();
  whole.resize(held + end - first);
  const auto put = [&]<class T>(const Buffer<T>& from, Buffer<T>& to, std::optional<T> same) {
    same ? std::fill_n(&to[held], end - first, *same)
         : std::copy_n(&from[first], end - first, &to[held]);
  };
  put(table.index[0], whole.index[0], std::optional(source));
  for (int mode = 1; mode < whole.modes; ++mode)
    put(table.index[mode], whole.index[mode], mode + 1 == whole.modes ? time : std::nullopt);
  put(table.before, whole.before, has_old_counts ? std::nullopt : std::optional(0.0));
  put(table.after, whole.after, std::optional<double>());
}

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
  const auto add = [&](const Streak& it) { it.append_to(batch.table()); };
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
        visitor({table, first, end, *source, true});
    });
  });
  end_slice();
}

void walk_source(const Tile& tile, std::span<const Labels> labels, Index source,
                 StreakVisitor visitor) {
  const Range slice = slice_of(labels[0][source]);
  for (const ExtentPointer& it : tile.extents) it->file()->read_ahead(it->pages(slice));
  std::vector<PageReader::Source> sources;
  for (const ExtentPointer& extent : by_time(tile.extents)) {
    PageReader reader(*extent, source);
    for (const uint32_t page : extent->pages(slice)) {
      reader.read(page, sources);
      for (const PageReader::Source& it : sources) visitor(reader.streak_of(it));
    }
  }
  Table cells(static_cast<int>(labels.size()));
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

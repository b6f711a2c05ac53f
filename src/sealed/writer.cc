#include "sealed/writer.h"

#include <hwy/contrib/sort/vqsort.h>

#include <numeric>

#include "base/bytes.h"
#include "sealed/index.h"
#include "sealed/page.h"
#include "tensor/loops.h"
#include "tensor/walk.h"

namespace tidecp::sealed {
namespace {

using tensor::Buffer;
using tensor::Index;
using tensor::Labels;
using tensor::Table;

// Puts parts at the end of a file, with few writes.
class Appender {
 public:
  explicit Appender(File& file) : file_(file) {}

  Part add(BytesView bytes) {
    constexpr size_t kWriteBytes = size_t{1} << 20;
    const Part part{written_ + waiting_.size(), static_cast<uint32_t>(bytes.size()),
                    checksum(bytes)};
    waiting_ += bytes;
    if (waiting_.size() >= kWriteBytes) flush();
    return part;
  }

  // Returns where the parts end.
  uint64_t flush() {
    if (!waiting_.empty()) file_.write(written_, waiting_);
    written_ += waiting_.size();
    waiting_.clear();
    return written_;
  }

 private:
  File& file_;
  uint64_t written_ = 0;
  Bytes waiting_;
};

// How many nonzeros name each label of a mode.
std::vector<int64_t> count_by_label(const tensor::Cells& cells, int mode) {
  std::vector<int64_t> counts(cells.labels(mode).size());
  std::array<Index, tensor::kBlockCells> indexes;
  tensor::Run::Pieces pieces;
  const auto count = [&](const tensor::Run& run) {
    const bool are_all_new = std::cmp_equal(run.nonzeros(), run.size());
    for (size_t block = 0; block < run.blocks(); ++block) {
      const size_t size = run.block_size(block);
      run.read_ahead(block);
      run.decode(block, mode, indexes);
      if (!are_all_new) run.decode_counts(block, tensor::Marks::first(size), pieces);
      for (size_t i = 0; i < size; ++i) {
        counts[indexes[i]] += are_all_new ? 1 : (pieces[i].after != 0) - (pieces[i].before != 0);
      }
    }
  };
  for (size_t part = 0; part < cells.parts(); ++part) cells.read_part(part, count);
  return counts;
}

struct Label {
  Key key;
  Index index;  // In the store.
  int64_t cells;
};

// The labels that some cell names, in the order of their keys. `cells` are by index.
std::vector<Label> list_labels(const Labels& keys, std::span<const int64_t> cells) {
  std::vector<Label> labels;
  for (Index index = 0; index < keys.size(); ++index) {
    if (cells[index] > 0) labels.push_back({keys[index], index, cells[index]});
  }
  std::ranges::sort(labels, {}, &Label::key);
  return labels;
}

// The first tier is one part of keys, which is searched whole, so it stays in order of frequency.
void arrange_in_tiers(std::span<Label> labels, size_t growth) {
  std::ranges::stable_sort(labels, std::greater(), &Label::cells);
  for (size_t first = kPartKeys; first < labels.size(); first *= growth) {
    std::ranges::sort(tensor::slice(labels, first, first * (growth - 1)), {}, &Label::key);
  }
}

// Groups the positions into ranges of at most `most_cells`, except where one position has more.
std::vector<Range> cut_into_pages(Buffer<Position> positions, size_t most_cells) {
  thread_local const hwy::Sorter sorter;
  sorter(positions.data(), positions.size(), hwy::SortAscending());
  std::vector<Range> ranges;
  for (auto first = positions.begin(), end = first; first != positions.end(); first = end) {
    end = positions.end() - first > most_cells
              ? std::lower_bound(first, first + most_cells, first[most_cells])
              : positions.end();
    if (end == first) end = std::upper_bound(first, positions.end(), *first);
    ranges.push_back({*first, end[-1]});
  }
  return ranges;
}

// The file's numbers for the labels that its cells name. Both lists go by mode.
struct Numbering {
  Numbering(const tensor::Cells& cells, const Policy& policy)
      : keys(cells.modes()), numbers(cells.modes()) {
    parallel_for(cells.modes(), [&](size_t mode, int /*slot*/) {
      const Labels& labels = cells.labels()[mode];
      std::vector<Label> named = list_labels(labels, count_by_label(cells, static_cast<int>(mode)));
      // Sources are stored as steps, and times are few, so tiers would not shorten either.
      if (mode != 0 && mode + 1 != keys.size()) arrange_in_tiers(named, policy.tier_growth);
      numbers[mode].resize(labels.size());
      std::vector<Key> in_order(named.size());
      for (Index number = 0; number < named.size(); ++number) {
        numbers[mode][named[number].index] = number;
        in_order[number] = named[number].key;
      }
      keys[mode] = Labels(in_order);
    });
    totals_of.emplace(keys, cells.values());
  }

  std::vector<Labels> keys;                 // By number.
  std::vector<std::vector<Index>> numbers;  // By the store's index.
  std::optional<Totaller> totals_of;
};

struct EncodedPage {
  Bytes bytes;
  Range range;
  Totals totals;
};

// Makes the pages of one tile. A page ends where a slice does, unless that slice is too large for a
// page. So a source is found in one page, and threads can take pages that share no source.
class Pager {
 public:
  Pager(const Numbering& numbering, const Summary& summary, size_t page_cells)
      : numbering_(numbering),
        summary_(summary),
        page_cells_(page_cells),
        batch_(summary.modes),
        open_(summary.modes),
        sorted_(summary.modes) {}

  // These two take what tensor::walk_by_position() gives.
  void add(Table& table);
  void end_batch();

  std::vector<EncodedPage> finish() {
    end_page();
    return std::move(pages_);
  }

 private:
  // The rows of `batch_` that have one source.
  struct Source {
    Position slice;
    size_t first;
    size_t end;
  };

  void add_slice(std::span<const Source> sources);
  void end_page();
  void divide_slice();
  void add_page(Range range);
  Buffer<Position> positions(size_t first, size_t end) const;

  const Numbering& numbering_;
  const Summary& summary_;
  const size_t page_cells_;
  Table batch_;
  Table open_;  // The slices of the next page, in order.
  size_t first_slice_end_ = 0;
  size_t last_slice_start_ = 0;
  Table sorted_;
  std::vector<EncodedPage> pages_;
};

void Pager::add(Table& table) {
  std::ranges::fill(table.before, 0);
  table.drop_unchanged();
  for (int mode = 0; mode < table.modes; ++mode) {
    tensor::gather(numbering_.numbers[mode].data(), table.index[mode], table.index[mode].data());
  }
  batch_.append(table, 0, table.size());
}

void Pager::end_batch() {
  std::vector<Source> sources;
  tensor::for_each_streak(std::span(batch_.index[0]), [&](size_t first, size_t end) {
    sources.push_back({row_position(0, numbering_.keys[0][batch_.index[0][first]]), first, end});
  });
  std::ranges::stable_sort(sources, {}, &Source::slice);
  for (auto first = sources.begin(), end = first; first != sources.end(); first = end) {
    while (end != sources.end() && end->slice == first->slice) ++end;
    add_slice({first, end});
  }
  batch_.resize(0);
}

void Pager::add_slice(std::span<const Source> sources) {
  size_t cells = 0;
  for (const Source& source : sources) cells += source.end - source.first;
  if (open_.size() + cells > page_cells_) end_page();
  last_slice_start_ = open_.size();
  for (const Source& source : sources) open_.append(batch_, source.first, source.end);
  if (last_slice_start_ == 0) first_slice_end_ = cells;
  if (cells > page_cells_) divide_slice();
}

void Pager::end_page() {
  if (open_.size() == 0) return;
  tensor::sort_and_join(open_, sorted_);
  add_page({std::ranges::min(positions(0, first_slice_end_)),
            std::ranges::max(positions(last_slice_start_, open_.size()))});
  open_.resize(0);
}

void Pager::divide_slice() {
  const Buffer<Position> all = positions(0, open_.size());
  const std::vector<Range> ranges = cut_into_pages(all, page_cells_);
  Buffer<uint32_t> range_of(all.size());
  for (size_t row = 0; row < all.size(); ++row) {
    range_of[row] = tensor::first_failing(0, ranges.size(),
                                          [&](size_t i) { return ranges[i].last < all[row]; });
  }
  const tensor::Groups groups(range_of, ranges.size());
  for (size_t i = 0; i < ranges.size(); ++i) {
    for (size_t first = 0; first < groups[i].size(); first += page_cells_) {
      tensor::sort_and_join(open_, tensor::slice(groups[i], first, page_cells_), sorted_);
      add_page(ranges[i]);
    }
  }
  open_.resize(0);
}

void Pager::add_page(Range range) {
  pages_.push_back({encode_page(sorted_), range, (*numbering_.totals_of)(sorted_)});
  pages_.back().bytes.shrink_to_fit();
}

// Those of some rows of `open_`.
Buffer<Position> Pager::positions(size_t first, size_t end) const {
  constexpr size_t kRowsAtOnce = 4096;
  Buffer<Position> all;
  for (Table some(open_.modes); first < end; first += kRowsAtOnce) {
    some.resize(0);
    some.append(open_, first, std::min(first + kRowsAtOnce, end));
    std::ranges::copy(positions_of(some, numbering_.keys, summary_.atom), std::back_inserter(all));
  }
  return all;
}

class Writer {
 public:
  Writer(File& file, const tensor::CellStore& store, tensor::Times times, const Policy& policy)
      : file_(file),
        parts_(file),
        store_(store),
        policy_(policy),
        directory_{{static_cast<uint8_t>(store.modes()), store.values(), store.atom(), times}},
        numbering_(store.cells(times), policy) {
    for (const Labels& keys : numbering_.keys) {
      directory_.modes.push_back({static_cast<uint32_t>(keys.size())});
    }
  }

  Identity write() {
    for (size_t first = 0; first < store_.tiles().size(); first += thread_count()) {
      add_tiles(tensor::slice(store_.tiles(), first, thread_count()));
    }
    parts_.flush();
    for (int mode = 0; mode < store_.modes(); ++mode) add_mode(mode);
    return write_directory(file_, parts_.flush(), directory_);
  }

 private:
  void add_tiles(std::span<const tensor::Tile> tiles);
  void index_pages(int mode, IndexBuilder& index);
  void add_mode(int mode);

  File& file_;
  Appender parts_;
  const tensor::CellStore& store_;
  const Policy policy_;
  Directory directory_;
  const Numbering numbering_;
};

void Writer::add_tiles(std::span<const tensor::Tile> tiles) {
  std::vector<std::vector<EncodedPage>> by_tile(tiles.size());
  // This takes the dictionaries' locks, which a thread of the lowest priority must not.
  std::vector<tensor::Cells> of_tiles(tiles.size());
  for (size_t i = 0; i < tiles.size(); ++i) {
    of_tiles[i] = store_.cells_of(tiles.subspan(i, 1), directory_.summary.times);
  }
  parallel_for(tiles.size(), [&](size_t i, int /*slot*/) {
    const tensor::Cells& cells = of_tiles[i];
    Pager pager(numbering_, directory_.summary, policy_.page_cells);
    tensor::walk_by_position(
        cells.unsealed_runs(), cells.extents(), cells.labels(0), {},
        [&](Table& table) { pager.add(table); }, [&] { pager.end_batch(); });
    by_tile[i] = pager.finish();
  });
  for (size_t i = 0; i < tiles.size(); ++i) {
    directory_.summary.tiles.push_back(tiles[i].range);
    for (const EncodedPage& page : by_tile[i]) {
      directory_.pages.push_back({parts_.add(page.bytes), page.range, page.totals});
    }
  }
}

// It reads the pages back from the file, since memory has no room for them.
void Writer::index_pages(int mode, IndexBuilder& index) {
  constexpr size_t kPagesAtOnce = 8;
  Page page(directory_);
  tensor::Block block;
  std::vector<uint32_t> numbers;
  for (size_t number = 0; number < directory_.pages.size();) {
    const std::span some = tensor::slice(directory_.pages, number, kPagesAtOnce);
    const uint64_t start = some.front().part.offset;
    const size_t size = some.back().part.end() - start + tensor::kPackingSlack;
    Bytes bytes = file_.read(start, size);
    bytes.resize(size);
    for (const PageEntry& entry : some) {
      const BytesView own = BytesView(bytes).substr(entry.part.offset - start, entry.part.bytes);
      entry.part.expect(own, "page");
      page.open(number, own);
      numbers.clear();
      for (size_t b = 0; b < page.blocks(); ++b) {
        page.decode_numbers(b, mode, block);
        numbers.insert(numbers.end(), block.index[mode].begin(),
                       block.index[mode].begin() + block.size);
      }
      index.add(number++, numbers);
    }
  }
}

void Writer::add_mode(int mode) {
  const std::vector<Key> keys = numbering_.keys[mode].to_vector();
  Mode& added = directory_.modes[mode];
  for (size_t first = 0; first < keys.size(); first += kPartKeys) {
    const auto some = tensor::slice(keys, first, kPartKeys);
    wire::Writer writer;
    tensor::write_keys(writer, some);
    const auto [least, greatest] = std::ranges::minmax(some);
    added.keys.push_back({parts_.add(writer.take()), least, greatest});
  }
  IndexBuilder index(keys.size(), policy_.index_part_pages, policy_.index_bytes);
  while (index.needs_pass()) {
    index_pages(mode, index);
    index.end_pass([&](BytesView bytes) { return parts_.add(bytes); }, added.index);
  }
}

}  // namespace

Identity write_file(File& file, const tensor::CellStore& store, tensor::Times times,
                    const Policy& policy) {
  check(0 < policy.page_cells && policy.page_cells <= kMostPageCells && policy.tier_growth > 1 &&
            policy.index_part_pages > 0,
        "a policy for sealed files is within its bounds");
  return Writer(file, store, times, policy).write();
}

}  // namespace tidecp::sealed

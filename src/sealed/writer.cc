#include "sealed/writer.h"

#include <hwy/contrib/sort/vqsort.h>

#include "base/bytes.h"
#include "sealed/index.h"
#include "sealed/page.h"
#include "tensor/loops.h"
#include "tensor/merge.h"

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

// Calls the visitor with the tile's nonzeros of those times, some at a time and each once.
void for_each_table(const tensor::Tile& tile, tensor::Times times, const Labels& time_labels,
                    absl::FunctionRef<void(const Table&)> visitor) {
  std::vector<uint32_t> kept;
  for (const tensor::SlabPointer& slab : tile.slabs_meeting(times)) {
    tensor::Merger merger(slab->runs());
    while (Table* table = merger.next_table()) {
      kept.clear();
      for (uint32_t row = 0; row < table->size(); ++row) {
        const Key time = time_labels[table->index[table->modes - 1][row]];
        if (table->after[row] != 0 && times.contains(time)) kept.push_back(row);
      }
      if (kept.size() < table->size()) table->gather(*table, kept);
      visitor(*table);
    }
  }
}

struct Label {
  Key key;
  Index index;  // In the store.
  uint64_t cells;
};

// The labels that some cell names, in the order of their keys. `cells` are by index.
std::vector<Label> list_labels(const Labels& keys, std::span<const uint64_t> cells) {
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

class Writer {
 public:
  Writer(File& file, const tensor::CellStore& store, tensor::Times times, const Policy& policy)
      : file_(file),
        parts_(file),
        store_(store),
        store_labels_(store.labels()),
        policy_(policy),
        directory_{{static_cast<uint8_t>(store.modes()), store.values(), store.atom(), times}} {}

  Identity write() {
    number_labels();
    for (const tensor::Tile& tile : store_.tiles()) add_tile(tile);
    for (int mode = 0; mode < store_.modes(); ++mode) add_mode(mode);
    return write_directory(file_, parts_.flush(), directory_);
  }

 private:
  void read(const tensor::Tile& tile, absl::FunctionRef<void(const Table&)> visitor) const {
    for_each_table(tile, directory_.summary.times, store_labels_.back(), visitor);
  }

  void number_labels();
  void add_tile(const tensor::Tile& tile);
  void add_page(const Table& cells, Range range);
  void add_mode(int mode);

  File& file_;
  Appender parts_;
  const tensor::CellStore& store_;
  const std::vector<Labels> store_labels_;
  const Policy policy_;
  Directory directory_;

  // These have an item for each mode.
  std::vector<Labels> labels_;               // The keys by number.
  std::vector<std::vector<Index>> numbers_;  // The number of each of the store's indexes.
  std::vector<IndexBuilder> indexes_;
};

void Writer::number_labels() {
  const int modes = store_.modes();
  std::vector<std::vector<uint64_t>> cells(modes);
  for (int mode = 0; mode < modes; ++mode) cells[mode].resize(store_labels_[mode].size());
  for (const tensor::Tile& tile : store_.tiles()) {
    read(tile, [&](const Table& table) {
      for (int mode = 0; mode < modes; ++mode) {
        for (const Index index : table.index[mode]) ++cells[mode][index];
      }
    });
  }
  for (int mode = 0; mode < modes; ++mode) {
    std::vector<Label> named = list_labels(store_labels_[mode], cells[mode]);
    // Sources are stored as steps, and times are few, so tiers would not shorten either.
    if (mode != 0 && mode != modes - 1) arrange_in_tiers(named, policy_.tier_growth);
    std::vector<Index>& numbers = numbers_.emplace_back(cells[mode].size());
    std::vector<Key> keys;
    for (const Label& label : named) {
      numbers[label.index] = keys.size();
      keys.push_back(label.key);
    }
    labels_.emplace_back(keys);
    indexes_.emplace_back(keys.size());
  }
}

void Writer::add_tile(const tensor::Tile& tile) {
  directory_.summary.tiles.push_back(tile.range);
  Table cells(store_.modes());
  Buffer<Position> positions;
  read(tile, [&](const Table& table) {
    const size_t held = cells.size();
    cells.resize(held + table.size());
    for (int mode = 0; mode < cells.modes; ++mode) {
      tensor::gather(numbers_[mode].data(), table.index[mode], cells.index[mode].data() + held);
    }
    std::ranges::copy(table.after, cells.after.begin() + held);
    std::ranges::copy(positions_of(table, store_labels_, store_.atom()),
                      std::back_inserter(positions));
  });
  std::ranges::fill(cells.before, 0);

  const std::vector<Range> ranges = cut_into_pages(positions, policy_.page_cells);
  Buffer<uint32_t> range_of(positions.size());
  for (size_t row = 0; row < positions.size(); ++row) {
    range_of[row] = tensor::first_failing(
        0, ranges.size(), [&](size_t i) { return ranges[i].last < positions[row]; });
  }
  const tensor::Groups groups(range_of, ranges.size());
  Table page(cells.modes);
  for (size_t i = 0; i < ranges.size(); ++i) {
    for (size_t first = 0; first < groups[i].size(); first += policy_.page_cells) {
      tensor::sort_and_join(cells, tensor::slice(groups[i], first, policy_.page_cells), page);
      add_page(page, ranges[i]);
    }
  }
}

void Writer::add_page(const Table& cells, Range range) {
  for (int mode = 0; mode < cells.modes; ++mode) {
    indexes_[mode].add(directory_.pages.size(), cells.index[mode]);
  }
  directory_.pages.push_back(
      {parts_.add(encode_page(cells)), range, totals_of(cells, labels_, store_.values())});
}

void Writer::add_mode(int mode) {
  const std::vector<Key> keys = labels_[mode].to_vector();
  Mode& added = directory_.modes.emplace_back(Mode{static_cast<uint32_t>(keys.size())});
  for (size_t first = 0; first < keys.size(); first += kPartKeys) {
    const auto some = tensor::slice(keys, first, kPartKeys);
    wire::Writer writer;
    tensor::write_keys(writer, some);
    const auto [least, greatest] = std::ranges::minmax(some);
    added.keys.push_back({parts_.add(writer.take()), least, greatest});
  }
  added.index = indexes_[mode].finish(policy_.index_part_pages,
                                      [&](BytesView bytes) { return parts_.add(bytes); });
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

#include "sealed/writer.h"

#include <atomic>
#include <deque>

#include "base/bytes.h"
#include "sealed/index.h"
#include "sealed/pager.h"
#include "tensor/columns/loops.h"

namespace tidecp::sealed {
namespace {

using tensor::Labels;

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

class Writer {
 public:
  Writer(File& file, const tensor::CellStore& store, tensor::Times times, const Policy& policy)
      : file_(file),
        parts_(file),
        store_(store),
        policy_(policy),
        directory_{{static_cast<uint8_t>(store.modes()), store.values(), store.atom(), times}},
        numbering_(store.cells(times), policy.tier_growth) {
    for (const Labels& keys : numbering_.keys) {
      directory_.modes.push_back({static_cast<uint32_t>(keys.size())});
    }
  }

  Identity write() {
    const size_t threads = count_threads();
    while (pagers_.size() < threads) {
      pagers_.emplace_back(numbering_, directory_.summary, policy_.page_cells,
                           policy_.unpacked_bytes / threads);
    }
    const size_t at_once = 2 * threads;
    for (size_t first = 0; first < store_.tiles().size(); first += at_once) {
      add_tiles(tensor::slice(store_.tiles(), first, at_once));
    }
    pagers_.clear();
    parts_.flush();
    for (int mode = 0; mode < store_.modes(); ++mode) add_mode(mode);
    return write_directory(file_, parts_.flush(), directory_);
  }

 private:
  size_t count_threads() const;
  void add_tiles(std::span<const tensor::Tile> tiles);
  void index_pages(int mode, IndexBuilder& index);
  void add_mode(int mode);

  File& file_;
  Appender parts_;
  const tensor::CellStore& store_;
  const Policy policy_;
  Directory directory_;
  const Numbering numbering_;
  std::deque<Pager> pagers_;  // One for each thread.
};

// Each band of a tile reads all of its runs, so fewer threads work if that leaves a tile one band.
size_t Writer::count_threads() const {
  constexpr size_t kLeastThreads = 4;
  size_t most = 1;
  for (const tensor::Tile& tile : store_.tiles()) {
    size_t pieces = tensor::count_cells(tile.extents_meeting(directory_.summary.times));
    for (const auto& slab : tile.slabs_meeting(directory_.summary.times)) pieces += slab->pieces();
    most = std::max(most, Pager::bytes_to_unpack(pieces));
  }
  return std::min<size_t>(thread_count(), std::max(kLeastThreads, policy_.unpacked_bytes / most));
}

void Writer::add_tiles(std::span<const tensor::Tile> tiles) {
  std::vector<std::vector<EncodedPage>> by_tile(tiles.size());
  // This takes the dictionaries' locks, which a thread of the lowest priority must not.
  std::vector<tensor::Cells> of_tiles(tiles.size());
  for (size_t i = 0; i < tiles.size(); ++i) {
    of_tiles[i] = store_.cells_of(tiles.subspan(i, 1), directory_.summary.times);
  }
  std::atomic<size_t> next = 0;
  parallel_for(pagers_.size(), [&](size_t pager, int /*slot*/) {
    for (size_t i = next++; i < tiles.size(); i = next++)
      by_tile[i] = pagers_[pager].pages_of(of_tiles[i], tiles[i].range);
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
        const size_t size = page.is_uniform(b, mode) ? 1 : block.size;
        numbers.insert(numbers.end(), block.index[mode].begin(), block.index[mode].begin() + size);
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

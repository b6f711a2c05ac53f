#include "sealed/verify.h"

#include <numeric>

#include "tensor/columns/loops.h"
#include "tensor/runs/digest.h"

namespace tidecp::sealed {
namespace {

using tensor::Labels;
using tensor::Table;

void require(bool holds, std::string_view flaw) {
  if (!holds) throw Error(Code::kCorrupt, "a sealed file {}", flaw);
}

// Stands for the fact that a page names a label. The index and the pages must give the same sum.
uint64_t mention(uint32_t number, uint32_t page) {
  return mix((uint64_t{number} << 32 | page) + 1);
}

Labels verify_keys(const Reader& reader, int mode) {
  std::vector<Key> keys = reader.read_keys(mode);
  for (size_t first = 0; const KeysEntry& entry : reader.directory().modes[mode].keys) {
    const auto [least, greatest] = std::ranges::minmax(tensor::slice(keys, first, kPartKeys));
    require(least == entry.least && greatest == entry.greatest, "has keys out of their bounds");
    first += kPartKeys;
  }
  Labels labels(keys);
  std::ranges::sort(keys);
  require(std::ranges::adjacent_find(keys) == keys.end(), "has a key twice");
  const tensor::Times times = reader.summary().times;
  require(mode + 1 < reader.summary().modes || keys.empty() ||
              times.contains({keys.front(), keys.back()}),
          "has a time outside its own");
  return labels;
}

uint64_t sum_of_index(const Reader& reader, int mode) {
  std::vector<uint32_t> numbers(reader.directory().modes[mode].labels);
  std::iota(numbers.begin(), numbers.end(), 0);
  uint64_t sum = 0;
  reader.read_index(mode, numbers, [&](uint32_t number, std::span<const uint32_t> pages) {
    for (const uint32_t page : pages) sum += mention(number, page);
    return true;
  });
  return sum;
}

void decode(const Page& page, Table& table) {
  table.resize(page.entry().totals.nonzeros);
  std::ranges::fill(table.before, 0);
  tensor::Block block{};
  BlockCounts counts;
  for (size_t number = 0, row = 0; number < page.blocks(); ++number, row += block.size) {
    page.decode_numbers(number, block);
    page.decode_counts(number, counts);
    for (int mode = 0; mode < table.modes; ++mode) {
      std::copy_n(block.index[mode].begin(), block.size, &table.index[mode][row]);
    }
    std::copy_n(counts.begin(), block.size, &table.after[row]);
  }
}

void verify_cells(const Table& cells, const PageEntry& entry, const Summary& summary,
                  std::span<const Labels> labels) {
  require(cells.ascends(), "has cells out of order");
  require(std::ranges::count(cells.after, 0) == 0, "has a cell with no count");
  const auto [least, greatest] = range_of(cells, labels, summary.atom);
  require(entry.range == Range{least, greatest}, "has cells out of their page's range");
  const auto tile = std::ranges::lower_bound(summary.tiles, greatest, {}, &Range::last);
  require(tile != summary.tiles.end() && tile->first <= least, "has cells outside its tiles");

  // Another machine's logarithms may differ in their last digit.
  constexpr double kEnergyTolerance = 1e-9;
  const Totals found = totals_of(cells, tensor::names_of(cells, labels), summary.values);
  require(found.digest == entry.totals.digest &&
              std::abs(found.energy - entry.totals.energy) <= kEnergyTolerance * found.energy,
          "has cells that differ from their page's totals");
}

}  // namespace

void verify_checksums(const Reader& reader) {
  constexpr uint64_t kReadBytes = 8 << 20;
  std::vector<Part> parts;
  for (const PageEntry& page : reader.directory().pages) parts.push_back(page.part);
  for (const Mode& mode : reader.directory().modes) {
    for (const KeysEntry& keys : mode.keys) parts.push_back(keys.part);
    for (const IndexEntry& index : mode.index) parts.push_back(index.part);
  }
  uint64_t start = 0;
  Bytes bytes;
  for (const Part& part : parts) {
    if (part.end() > start + bytes.size()) {
      start = part.offset;
      bytes = reader.file()->read(start, std::max<uint64_t>(kReadBytes, part.bytes));
    }
    part.expect(BytesView(bytes).substr(part.offset - start, part.bytes), "part");
  }
}

void verify(const Reader& reader) {
  const int modes = reader.summary().modes;
  std::vector<Labels> labels;
  std::vector<uint64_t> unseen;                  // What the index sums to, less the pages so far.
  std::vector<std::vector<uint32_t>> next_page;  // For each label, one past the last that named it.
  for (int mode = 0; mode < modes; ++mode) {
    labels.push_back(verify_keys(reader, mode));
    unseen.push_back(sum_of_index(reader, mode));
    next_page.emplace_back(labels.back().size());
  }
  Table cells(modes);
  reader.read_pages(reader.pages_meeting({}), [&](const Page& page) {
    decode(page, cells);
    verify_cells(cells, page.entry(), reader.summary(), labels);
    for (int mode = 0; mode < modes; ++mode) {
      for (const uint32_t number : cells.index[mode]) {
        const bool is_new =
            std::exchange(next_page[mode][number], page.number() + 1) <= page.number();
        unseen[mode] -= is_new * mention(number, page.number());
      }
    }
    return true;
  });
  require(std::ranges::count(unseen, 0) == modes, "has an index that differs from its pages");
}

}  // namespace tidecp::sealed

#include "sealed/search.h"

#include "sealed/selection.h"

namespace tidecp::sealed {
namespace {

using tensor::Block;
using tensor::Marks;

Selection select(const Reader& reader, const Filter& filter) {
  Selection::KeySets keys{};
  for (int mode = 0; mode < kMaxModes; ++mode) {
    if (filter.keys[mode]) keys[mode] = &*filter.keys[mode];
  }
  return {reader, {&filter.range, 1}, keys};
}

std::span<const uint8_t> modes_of(const Reader& reader) {
  static constexpr std::array<uint8_t, kMaxModes> kAll{0, 1, 2, 3, 4};
  return std::span(kAll).first(reader.summary().modes);
}

}  // namespace

void search(const Reader& reader, const Filter& filter,
            absl::FunctionRef<bool(const tensor::Entries&)> visitor) {
  const Selection selection = select(reader, filter);
  LazyKeys keys(reader);
  Block block{};
  BlockCounts counts;
  std::array<std::vector<uint32_t>, kMaxModes> labels;
  tensor::Entries found(reader.summary().modes);
  reader.read_pages(selection.pages(), [&](const Page& page) {
    for (std::vector<Key>& column : found.keys) column.clear();
    found.counts.clear();
    for (std::vector<uint32_t>& column : labels) column.clear();
    for (size_t number = 0; number < page.blocks(); ++number) {
      const Marks passed = selection.choose(page, number, modes_of(reader), keys, block);
      if (passed.empty()) continue;
      page.decode_counts(number, counts);
      passed.for_each([&](size_t i) {
        for (int mode = 0; mode < found.modes(); ++mode) {
          labels[mode].push_back(block.index[mode][i]);
        }
        found.counts.push_back(counts[i]);
      });
    }
    // A page's labels are scattered over the lists of keys, and each read may cross the network.
    for (int mode = 0; mode < found.modes(); ++mode) {
      keys.read_ahead(mode, labels[mode]);
      for (const uint32_t label : labels[mode]) found.keys[mode].push_back(keys(mode, label));
    }
    return found.empty() || visitor(found);
  });
}

Totals totals_in(const Reader& reader, Range range) {
  Totals totals;
  for (const uint32_t number : reader.pages_meeting(range)) {
    const PageEntry& page = reader.directory().pages[number];
    const Range shared = overlap(page.range, range);
    if (shared == page.range) {
      totals += page.totals;
      continue;
    }
    // Pages that share a position hold no other, so this finds only cells of this page.
    search(reader, {shared}, [&](const tensor::Entries& cells) {
      totals += {cells.size(), cells.digest()};
      for (const double count : cells.counts) {
        totals.energy += std::pow(tensor::value_of(reader.summary().values, count), 2);
      }
      return true;
    });
  }
  return totals;
}

}  // namespace tidecp::sealed

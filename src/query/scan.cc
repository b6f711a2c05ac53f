#include "query/scan.h"

#include "query/file_scan.h"
#include "query/run_scan.h"

namespace tidecp::query {
namespace {

using tensor::Tile;

std::span<const Tile> tiles_in(const tensor::CellStore& store, Range range) {
  const auto start = [](const Tile& tile) { return tile.range.first; };
  return {std::ranges::lower_bound(store.tiles(), range.first, {}, start),
          std::ranges::upper_bound(store.tiles(), range.last, {}, start)};
}

}  // namespace

bool has_tiles(const tensor::CellStore& store, std::span<const Range> ranges) {
  return std::ranges::all_of(ranges, [&](Range range) {
    Position next = range.first;
    for (const Tile& tile : tiles_in(store, range)) {
      if (std::exchange(next, tile.range.last + 1) != tile.range.first) return false;
      if (tile.range.last == range.last) return true;
    }
    return false;
  });
}

void scan(const tensor::CellStore& store, const flows::Schema& schema,
          std::span<const Range> ranges, const Query& query, Tally& tally, Effort& effort) {
  const Sink sink(query, schema, tally);
  RunScan runs(store, sink);
  tensor::Extents extents;
  for (const Range range : ranges) {
    for (const Tile& tile : tiles_in(store, range)) {
      extents.insert(extents.end(), tile.extents.begin(), tile.extents.end());
      for (const tensor::SlabPointer& slab : tile.slabs) runs.add(*slab);
    }
  }
  runs.read(effort);
  scan_files(extents, sink, effort);
}

}  // namespace tidecp::query

#include "engine/save/manifest.h"

#include "base/parallel.h"
#include "cluster/ledger/ranges.h"

namespace tidecp::engine {
namespace {

// Dividing a slab means reading its cells. A tile spends on that a share of its own cells, or this
// many if it is small.
constexpr size_t kDividedShare = 16;
constexpr size_t kLeastDividedCells = 50'000;

Manifest::Part part_of(const tensor::Slab& slab) {
  return {slab.times, {slab.nonzeros(), slab.digest, slab.energy()}};
}

std::vector<tensor::Times> cut(tensor::Times times, const std::set<Key>& starts) {
  std::vector<tensor::Times> pieces{times};
  const auto end = starts.upper_bound(times.last);
  for (auto start = starts.upper_bound(times.first); start != end; ++start) {
    pieces.back().last = ledger::key_before(*start);
    pieces.push_back({*start, times.last});
  }
  return pieces;
}

}  // namespace

std::vector<Manifest::Tile> Manifest::list(const tensor::CellStore& store,
                                           const std::set<Key>& starts) {
  const std::vector<tensor::Labels> labels = store.labels();
  std::vector<Tile> tiles(store.tiles().size());
  parallel_for(tiles.size(), [&](size_t i, int /*slot*/) {
    const tensor::Tile& tile = store.tiles()[i];
    tiles[i].range = tile.range;
    size_t budget = std::max(kLeastDividedCells, tile.sum(&tensor::Slab::pieces) / kDividedShare);
    for (const tensor::SlabPointer& slab : tile.slabs) {
      const std::vector<tensor::Times> pieces = cut(slab->times, starts);
      if (pieces.size() == 1 || slab->pieces() > budget) {
        tiles[i].parts.push_back(part_of(*slab));
        continue;
      }
      budget -= slab->pieces();
      for (const tensor::Slab& piece : tensor::slabs_by_time(slab->runs(), pieces, labels)) {
        tiles[i].parts.push_back(part_of(piece));
      }
    }
  });
  return tiles;
}

std::optional<CellTotals> Manifest::totals_of(Range range, tensor::Times times) const {
  CellTotals sum;
  std::vector<Range> listed;
  for (const Tile& tile : tiles) {
    if (tile.range.first < range.first || range.last < tile.range.last) continue;
    listed.push_back(tile.range);
    for (const Part& part : tile.parts) {
      if (!times.meets(part.times)) continue;
      if (!times.contains(part.times)) return std::nullopt;
      sum = sum + part.totals;
    }
  }
  return ledger::difference({&range, 1}, listed).empty() ? std::optional(sum) : std::nullopt;
}

}  // namespace tidecp::engine

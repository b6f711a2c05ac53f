// Where tiles are cut and joined.

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "partition/planner.h"

namespace tidecp::partition {
namespace {

// A tile is at most these shares of a node's load, which comes to about 35 tiles a node. The pieces
// that spread() cuts are within the second.
constexpr Load kTileShare{.stored = 1.0 / 24, .arriving = 1.0 / 8};
constexpr Load kLeastLimits{.stored = 512, .arriving = 256};

// A round pays some 20 us for each tile that it names, and cutting a tile holds up a round for 30
// ns a cell.
constexpr double kMostCells = 5e6;

// New pieces have room to grow, and joined tiles are far from being split again.
constexpr double kPieceFill = 0.75;
constexpr double kJoinedFill = 0.5;
constexpr double kSlack = 1.2;
constexpr double kMostPieces = 2048;
constexpr size_t kMostKeptTiles = 64;  // For each node.

}  // namespace

Limits limits(Load total, size_t workers, Strategy strategy) {
  if (strategy == Strategy::kNaive) {
    return {std::numeric_limits<double>::infinity(), std::numeric_limits<double>::infinity()};
  }
  const double nodes = std::max<size_t>(workers, 1);
  return {std::clamp(total.stored / nodes * kTileShare.stored, kLeastLimits.stored, kMostCells),
          std::max(total.arriving / nodes * kTileShare.arriving, kLeastLimits.arriving)};
}

bool keeps_its_tiles(const Placement& placement, const Limits& limits) {
  if (limits.stored > kLeastLimits.stored) return false;
  std::set<NodeId> owners;
  for (size_t tile = 0; tile < placement.size(); ++tile) owners.insert(placement.owner(tile));
  return placement.size() <= kMostKeptTiles * owners.size();
}

Split wants_split(const TileLoad& load, const Limits& limits) {
  const double stored = load.stored / limits.stored;
  const double arriving = load.arriving / limits.arriving;
  const double fill = std::max(stored, arriving);
  if (fill <= 1 || std::isnan(fill)) return {};
  return {static_cast<size_t>(std::min(std::ceil(fill / kPieceFill), kMostPieces)),
          arriving > stored};
}

bool needs_split(Load tile, const Limits& limits) {
  return tile.stored > kSlack * limits.stored || tile.arriving > kSlack * limits.arriving;
}

std::vector<Position> choose_cuts(std::vector<Position> sample, size_t pieces) {
  std::vector<Position> cuts;
  if (sample.empty()) return cuts;
  std::ranges::sort(sample);
  for (size_t piece = 1; piece < pieces; ++piece) {
    const Position quantile = sample[piece * sample.size() / pieces];
    const Position slice = quantile & kSliceMask;
    const size_t in_slice = std::ranges::upper_bound(sample, quantile | ~kSliceMask) -
                            std::ranges::lower_bound(sample, slice);
    const bool heavy = in_slice > 1 && in_slice * 4 * pieces > sample.size();
    const Position previous = cuts.empty() ? sample.front() : cuts.back();
    Position cut = heavy ? quantile : slice;
    // One position that fills a piece by itself gets a tile of its own.
    if (heavy && cut == previous) ++cut;
    if (previous < cut && cut <= sample.back()) cuts.push_back(cut);
  }
  return cuts;
}

bool can_join(Load joined, const Limits& limits) {
  return joined.stored <= kJoinedFill * limits.stored &&
         joined.arriving <= kJoinedFill * limits.arriving;
}

Edits reshape(const Placement& placement, std::span<const TileLoad> loads, const Limits& limits) {
  check(loads.size() == placement.size(), "each tile has a load");
  Edits edits;
  if (std::isinf(limits.stored)) return edits;
  const bool joins = !keeps_its_tiles(placement, limits);
  Load run;
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    const Range range = placement.range(tile);
    const NodeId owner = placement.owner(tile);
    if (joins && tile > 0 && owner == placement.owner(tile - 1) && loads[tile].cuts.empty() &&
        loads[tile - 1].cuts.empty() && can_join(run + loads[tile].load(), limits)) {
      edits.push_back({range.first, std::nullopt});
      run += loads[tile].load();
      continue;
    }
    run = loads[tile].load();
    for (const Position cut : loads[tile].cuts) {
      if (range.first < cut && cut <= range.last) edits.push_back({cut, owner});
    }
  }
  return edits;
}

}  // namespace tidecp::partition

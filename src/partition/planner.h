#pragma once

// Decides where tiles are cut and who owns them. These are pure functions, and `loads` always has
// one entry for each tile of `placement`.

#include <span>
#include <vector>

#include "partition/placement.h"
#include "partition/weights.h"

namespace tidecp::partition {

// The last is the default, since it moves the fewest cells. The others gain nothing in use, and are
// there to be compared with it. See journal/partitioning.md.
enum class Strategy : uint8_t {
  kNaive,         // Equal ranges. Never splits, and moves only the tiles of nodes that have left.
  kGreedyTarget,  // Walks the tiles in order, and fills one node after another to the mean.
  kMaxMinFit,     // Gives the largest tile first, each to the lightest node.
};

struct Load {
  double stored = 0;    // Cells.
  double arriving = 0;  // Entries, as a count that decays.

  Load operator+(Load other) const { return {stored + other.stored, arriving + other.arriving}; }
  Load operator-(Load other) const { return {stored - other.stored, arriving - other.arriving}; }
  Load& operator+=(Load other) { return *this = *this + other; }
  Load& operator-=(Load other) { return *this = *this - other; }
};

struct TileLoad {
  uint64_t stored = 0;
  double arriving = 0;
  std::vector<Position> cuts;  // Where the owner would split it, if it wants to.

  Load load() const { return {static_cast<double>(stored), arriving}; }

  // The root gathers one for every tile, so `arriving` goes as a whole number.
  void write(wire::Writer& writer) const {
    writer.varint(stored);
    writer.varint(static_cast<uint64_t>(arriving));
    writer.put(cuts);
  }
  static TileLoad read(wire::Reader& reader) {
    return {reader.varint(), static_cast<double>(reader.varint()),
            reader.get<std::vector<Position>>()};
  }
};

using Edits = std::vector<Placement::Edit>;

// The most that one tile should carry.
using Limits = Load;
Limits limits(Load total, size_t workers, Strategy strategy);

// While the tensor is tiny, its first tiles are all that spreads it, and none are joined until
// passing hot spots have left many more.
bool keeps_its_tiles(const Placement& placement, const Limits& limits);

struct Split {
  size_t pieces = 1;
  bool by_arriving = false;  // Sample the positions of recent entries, not those of stored cells.

  explicit operator bool() const { return pieces > 1; }
};
Split wants_split(const TileLoad& load, const Limits& limits);

// Whether a tile is far enough over the limits to call for a rebalance. The slack lets one
// rebalance split many tiles, where a growing tensor would otherwise ask for one every second.
bool needs_split(Load tile, const Limits& limits);

// Ascending cuts that part a sample of one tile's positions evenly. A cut falls inside a slice only
// if that slice is heavy. There may be fewer cuts than asked for, since one position is never
// split.
std::vector<Position> choose_cuts(std::vector<Position> sample, size_t pieces);

// Whether neighbours with this load in all should be one tile.
bool can_join(Load joined, const Limits& limits);

// Makes the cuts that owners asked for, and joins cold neighbours of one owner. No cell moves.
Edits reshape(const Placement& placement, std::span<const TileLoad> loads, const Limits& limits);

// Spreads the `lost` tiles over `workers`, so that many rebuild them at once. No other tile moves.
// `loads` may be empty if they are not known.
Edits assign_lost(const Placement& placement, std::span<const TileLoad> loads,
                  std::span<const size_t> lost, std::span<const NodeId> workers, Strategy strategy,
                  const Weights& weights = {});

// Whether the workers' totals are near enough to their `shares` to leave alone. Those are even if
// none are given. rebalance() aims well below this mark, and differences that chance explains do
// not count.
bool is_balanced(std::span<const Load> totals, std::span<const double> shares = {});

// Whether so many tiles were cut since the last rebalance that slivers may be worth gathering.
bool is_crowded(size_t tiles, size_t tiles_then, size_t workers);

// One step towards balance, which also drains owners that are not in `workers`, and brings cold
// slivers together for reshape() to join. A tile with cuts waits to be split, so do not mix the two
// functions' edits. A node sends and receives at most `budget_cells` each, or one tile. Repeat
// until it returns nothing.
Edits rebalance(const Placement& placement, std::span<const TileLoad> loads,
                std::span<const NodeId> workers, Strategy strategy, uint64_t budget_cells,
                const Weights& weights = {});

}  // namespace tidecp::partition

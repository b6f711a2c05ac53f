#pragma once

#include <limits>

#include "partition/planner.h"

namespace tidecp::partition {

// Measures a node's loads as distances from its part of the whole, in units of what is promised:
// 10% of the stored cells and 25% of the arriving entries. A floor under the units hides noise in
// small loads.
class Gauge {
 public:
  Gauge(Load total, size_t workers);

  Load size(Load load) const {
    return {load.stored * per_unit_.stored, load.arriving * per_unit_.arriving};
  }
  // Of a node that should have `share` times the mean.
  Load distance(Load node, double share) const {
    return size(node - Load{share * mean_.stored, share * mean_.arriving});
  }

 private:
  Load mean_;
  Load per_unit_;
};

// Rebalancing starts when a node is kAlarm above its part or kStarved below it, and ends at kAim.
inline constexpr double kAlarm = 0.7;
inline constexpr double kAim = 0.35;
inline constexpr double kStarved = 2;

// The workers' loads while moves are planned. Workers are known by seat, their place in the list,
// and loads are in the gauge's units. It borrows the placement and the workers.
class Draft {
 public:
  static constexpr size_t kNoSeat = SIZE_MAX;

  // What one node may do in one plan. Its first tile each way is always allowed.
  struct Budget {
    double cells = std::numeric_limits<double>::infinity();  // Sent, and received.
    size_t tiles_received = SIZE_MAX;
  };

  // The `lost` tiles have no seat, like those of owners that are not workers.
  Draft(const Placement& placement, std::vector<Load> loads, std::span<const size_t> lost,
        std::span<const NodeId> workers, const Weights& weights, Budget budget);

  size_t seats() const { return workers_.size(); }
  size_t seat_of(size_t tile) const { return seats_[tile]; }
  Load size(size_t tile) const { return gauge_.size(loads_[tile]); }
  Load distance(size_t seat) const { return distances_[seat]; }

  // Gives each tile a new seat. One that has a seat moves only if that evens the loads. Seats are
  // chosen as if there were no limit on cells, since a tile that took a second best would move
  // again.
  void place(std::vector<size_t> tiles, Strategy strategy);

  bool can_afford(size_t tile, size_t seat) const {
    return allows(sent_[placement_.owner(tile)], tile) && allows(received_[seat], tile);
  }
  void move(size_t tile, size_t seat);

  const Edits& edits() const { return edits_; }

 private:
  struct Spent {
    double cells = 0;
    size_t tiles = 0;
  };

  bool allows(Spent spent, size_t tile) const {
    return spent.tiles == 0 || spent.cells + loads_[tile].stored <= budget_.cells;
  }
  bool has_slot(size_t seat) const { return received_[seat].tiles < budget_.tiles_received; }
  bool evens(const std::vector<Load>& distances, size_t tile, size_t to) const;
  void shift(std::vector<Load>& distances, size_t tile, size_t to) const;
  size_t lightest_for(size_t tile) const;
  size_t next_below_mean(size_t tile);

  const Placement& placement_;
  const std::vector<Load> loads_;
  const std::span<const NodeId> workers_;
  const Budget budget_;
  const Gauge gauge_;
  std::vector<size_t> seats_;    // By tile.
  std::vector<Load> distances_;  // By seat.
  std::vector<Load> planned_;    // The same, had every move been affordable.
  std::vector<Spent> received_;  // By seat.
  std::vector<Spent> sent_;      // By node.
  size_t walk_ = 0;              // The seat that greedy-target is filling.
  Edits edits_;
};

}  // namespace tidecp::partition

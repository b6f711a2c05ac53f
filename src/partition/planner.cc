// Which tiles move. The Draft decides where to.

#include "partition/planner.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <ranges>

#include "partition/draft.h"

namespace tidecp::partition {
namespace {

// A node this far below the mean is filled, even though no other is above the aim.
constexpr double kHungry = 1;

// A sliver is within these shares of the limits. They are gathered once there are this many for
// each worker.
constexpr Load kSliverFill{.stored = 1.0 / 8, .arriving = 1.0 / 64};
constexpr size_t kMostSlivers = 4;

// The naive strategy and an unknown load both count tiles.
constexpr Load kAnyTile{.stored = 1e6};

std::vector<Load> loads_to_plan_by(const Placement& placement, std::span<const TileLoad> loads,
                                   Strategy strategy) {
  std::vector<Load> result(placement.size(), kAnyTile);
  if (loads.empty() || strategy == Strategy::kNaive) return result;
  check(loads.size() == placement.size(), "each tile has a load");
  std::ranges::transform(loads, result.begin(), &TileLoad::load);
  return result;
}

bool is_sliver(const TileLoad& load, const Limits& most) {
  return load.stored <= kSliverFill.stored * most.stored &&
         load.arriving <= kSliverFill.arriving * most.arriving;
}

// Picks the fewest cells whose leaving brings every node within the aim.
class Shedding {
 public:
  Shedding(const Draft& draft, std::span<const TileLoad> loads, const Limits& most, bool gathers)
      : draft_(draft), kept_(draft.seats()), distances_(draft.seats()) {
    for (size_t seat = 0; seat < draft.seats(); ++seat) distances_[seat] = draft.distance(seat);
    for (size_t tile = 0; tile < loads.size(); ++tile) {
      const size_t seat = draft.seat_of(tile);
      if (seat == Draft::kNoSeat) {
        shed_.push_back(tile);
      } else if (!loads[tile].cuts.empty()) {
        // Its pieces can move in the next step, so no other tile should leave on its account.
        distances_[seat] -= draft.size(tile);
      } else if (!gathers || tile == 0 || draft.seat_of(tile - 1) != seat ||
                 !is_sliver(loads[tile], most) ||
                 !can_join(loads[tile - 1].load() + loads[tile].load(), most)) {
        kept_[seat].push_back(tile);  // The others have been gathered, and would come back.
      }
    }
  }

  std::vector<size_t> take() && { return std::move(shed_); }

  // Hot tiles go first, since that also sheds some cells.
  void trim_excess() {
    for (size_t seat = 0; seat < draft_.seats(); ++seat) {
      for (const auto load : {&Load::arriving, &Load::stored}) {
        while (distances_[seat].*load > kAim) {
          if (!shed_one(seat, load, distances_[seat].*load - kAim)) break;
        }
      }
    }
  }

  // Takes from the heaviest nodes what the hungry ones lack.
  void feed_hungry() {
    double lacking = 0;
    std::priority_queue<std::pair<double, size_t>> heaviest;
    for (size_t seat = 0; seat < draft_.seats(); ++seat) {
      const double distance = draft_.distance(seat).stored;
      if (distance < -kHungry) lacking += -distance - kAim;
      heaviest.emplace(distances_[seat].stored, seat);
    }
    for (const size_t tile : shed_) lacking -= draft_.size(tile).stored;
    while (lacking > 0 && !heaviest.empty() && heaviest.top().first > 0) {
      const auto [distance, seat] = heaviest.top();
      heaviest.pop();
      if (!shed_one(seat, &Load::stored, distance)) continue;
      lacking -= draft_.size(shed_.back()).stored;
      heaviest.emplace(distances_[seat].stored, seat);
    }
  }

 private:
  // Sheds the tile that removes the most of `excess` for each cell moved.
  bool shed_one(size_t seat, double Load::* load, double excess) {
    constexpr double kOverhead = 0.01;  // Of moving a tile at all. It favours a few large ones.
    const auto worth = [&](size_t tile) {
      const Load size = draft_.size(tile);
      return std::min(size.*load, excess) / (size.stored + kOverhead);
    };
    const auto best = std::ranges::max_element(kept_[seat], {}, worth);
    if (best == kept_[seat].end() || worth(*best) <= 0) return false;
    distances_[seat] -= draft_.size(*best);
    shed_.push_back(*best);
    kept_[seat].erase(best);
    return true;
  }

  const Draft& draft_;
  std::vector<std::vector<size_t>> kept_;  // By seat.
  std::vector<Load> distances_;            // By seat, without what was shed.
  std::vector<size_t> shed_;
};

// A heavy host that has gone quiet leaves small tiles all over the cluster, and only neighbours
// with one owner can be joined. No move here upsets the balance.
void gather_slivers(Draft& draft, std::span<const TileLoad> loads, const Limits& most) {
  const size_t slivers =
      std::ranges::count_if(loads, [&](const TileLoad& load) { return is_sliver(load, most); });
  if (slivers < kMostSlivers * draft.seats()) return;

  Load run = loads[0].load();
  for (size_t tile = 1; tile < loads.size(); ++tile) {
    const size_t from = draft.seat_of(tile);
    const size_t to = draft.seat_of(tile - 1);
    run += loads[tile].load();
    if (can_join(run, most) && from != to && is_sliver(loads[tile], most)) {
      const Load after = draft.distance(to) + draft.size(tile);
      if (std::max(after.stored, after.arriving) <= kAim &&
          (draft.distance(from) - draft.size(tile)).stored >= -kHungry &&
          draft.can_afford(tile, to)) {
        draft.move(tile, to);
      }
    }
    if (!can_join(run, most) || draft.seat_of(tile) != to) run = loads[tile].load();
  }
}

}  // namespace

Edits assign_lost(const Placement& placement, std::span<const TileLoad> loads,
                  std::span<const size_t> lost, std::span<const NodeId> workers, Strategy strategy,
                  const Weights& weights) {
  check(!workers.empty(), "there is a worker");
  // Recovery takes as long as its busiest node, so even an empty one gets little over its share.
  const Draft::Budget budget{.tiles_received = lost.size() * 5 / 4 / workers.size() + 1};
  Draft draft(placement, loads_to_plan_by(placement, loads, strategy), lost, workers, weights,
              budget);
  draft.place({lost.begin(), lost.end()}, strategy);
  return draft.edits();
}

bool is_balanced(std::span<const Load> totals, std::span<const double> shares) {
  const Gauge gauge(std::accumulate(totals.begin(), totals.end(), Load()), totals.size());
  return std::ranges::all_of(std::views::iota(size_t{0}, totals.size()), [&](size_t seat) {
    const Load distance = gauge.distance(totals[seat], shares.empty() ? 1 : shares[seat]);
    return std::max(distance.stored, distance.arriving) <= kAlarm && distance.stored >= -kStarved;
  });
}

bool is_crowded(size_t tiles, size_t tiles_then, size_t workers) {
  return tiles > tiles_then + kMostSlivers * workers;
}

Edits rebalance(const Placement& placement, std::span<const TileLoad> loads,
                std::span<const NodeId> workers, Strategy strategy, uint64_t budget_cells,
                const Weights& weights) {
  check(loads.size() == placement.size(), "each tile has a load");
  Draft draft(placement, loads_to_plan_by(placement, loads, strategy), {}, workers, weights,
              {.cells = static_cast<double>(budget_cells)});
  Load total;
  for (const TileLoad& load : loads) total += load.load();
  const Limits most = limits(total, workers.size(), strategy);
  const bool gathers = !keeps_its_tiles(placement, most);
  Shedding shedding(draft, loads, most, gathers);
  if (strategy != Strategy::kNaive) {
    shedding.trim_excess();
    shedding.feed_hungry();
  }
  draft.place(std::move(shedding).take(), strategy);
  if (gathers && strategy != Strategy::kNaive && draft.edits().empty()) {
    gather_slivers(draft, loads, most);
  }
  return draft.edits();
}

}  // namespace tidecp::partition

#include "partition/spread.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <queue>

namespace tidecp::partition {
namespace {

// These are shares of a worker's mean load in the round. The alarm leaves room for the chance
// that the forecast cannot see.
constexpr double kPiece = 1.0 / 16;
constexpr double kAlarm = 1.1;

// Every burst that moves takes its history along, so only just enough do.
constexpr double kBurstAlarm = 1.2;

constexpr double kLeastPiece = 16;  // Entries.

// What one worker may cut before a round: a few tiles, or more if they are small.
constexpr double kMostTilesCut = 3;
constexpr double kMostCellsCut = 1e6;

double width_of(Range range) { return static_cast<double>(range.last - range.first) + 1; }

// All of a slice but the position of its row.
Range cells_of(uint32_t slice) {
  return {(Position{slice} << 32) + 1, Position{slice} << 32 | ~kSliceMask};
}

// The positions of a heavy slice in one tile.
struct Part {
  Range range;
  double entries = 0;
};

class Spreader {
 public:
  Spreader(const Placement& placement, std::span<const NodeId> workers, const Forecast& forecast,
           const Weights& weights)
      : placement_(placement),
        workers_(workers),
        mean_(static_cast<double>(forecast.entries) / workers.size()),
        tile_cells_(tile_cells(forecast.stored, workers.size())),
        worth_(worth_cutting(forecast, workers.size())),
        listed_(forecast.heavy),
        counted_(forecast.counted),
        loads_(kMaxNodes),
        allowances_(kMaxNodes),
        parts_(kMaxNodes) {
    const std::vector<double> shares = weights.shares(workers);
    for (size_t seat = 0; seat < workers.size(); ++seat) {
      allowances_[workers[seat]] = (shares[seat] - 1) * mean_;
      loads_[workers[seat]] = -allowances_[workers[seat]];
    }
  }

  Edits plan(Strategy strategy) && {
    if (!worth_.slices.empty()) cut_heavy();
    if (!counted_.empty()) {
      take_counts();
    } else if (!pieces_.empty()) {
      add_light(-add_slices(worth_.lesser, false));
    }
    strategy == Strategy::kMaxMinFit ? give_to_lightest() : fill_in_order();
    if (!counted_.empty()) pass_bursts();
    if (!counted_.empty()) return_bursts();
    return std::move(edits_);
  }

 private:
  // Lesser slices come and go, so they make no worker shed. They only steer the pieces.
  void cut_heavy() {
    add_light(mean_ * workers_.size() - add_slices(worth_.slices, true));
    const double alarm = std::max(kAlarm * mean_, mean_ + kLeastDeviations * worth_.deviation);
    for (const NodeId worker : workers_) {
      if (loads_[worker] > alarm) shed(worker);
    }
  }

  // Replaces the estimated loads, and the heavy parts by the bursts.
  void take_counts() {
    for (std::vector<Part>& parts : parts_) parts.clear();
    add_slices(worth_.bursts, true);
    for (const NodeId worker : workers_) {
      loads_[worker] = counted_[worker].arriving - allowances_[worker];
    }
    for (const Part& piece : pieces_) {
      loads_[placement_.owner_at(piece.range.first)] -= piece.entries;
    }
  }

  // One to each of the workers with the fewest cells, since the lightest are often the same ones.
  void pass_bursts() {
    std::vector<NodeId> takers(workers_.begin(), workers_.end());
    std::ranges::stable_sort(takers, {}, [&](NodeId node) {
      return counted_[node].stored / (mean_ + allowances_[node]);
    });
    for (const NodeId worker : workers_) {
      for (const Part& burst : hottest_parts(worker)) {
        if (loads_[worker] <= kBurstAlarm * mean_ || burst.entries < kLeastPiece) break;
        const auto taker = std::ranges::find_if(
            takers, [&](NodeId node) { return loads_[node] + burst.entries <= kAlarm * mean_; });
        if (taker == takers.end()) continue;
        end_tile_with(burst);
        loads_[worker] -= burst.entries;
        give(burst, *taker);
        takers.erase(taker);
      }
    }
  }

  // One that has ended goes back to its row, where it can be joined. Or tiles would pile up.
  void return_bursts() {
    absl::flat_hash_set<uint32_t> sending;
    for (const HeavySlice& listed : listed_) sending.insert(listed.slice);
    for (size_t tile = 1; tile < placement_.size(); ++tile) {
      const Range range = placement_.range(tile);
      const auto slice = static_cast<uint32_t>(range.first >> 32);
      const NodeId home = placement_.owner(tile - 1);
      if (range == cells_of(slice) && placement_.owner(tile) != home && !sending.contains(slice)) {
        edits_.push_back({range.first, home});
      }
    }
  }

  // Returns their entries.
  double add_slices(std::span<const HeavySlice> slices, bool may_cut) {
    const double least_part = std::max(1.0, tile_cells_ / kCellsCutPerEntry);
    double total = 0;
    for (const auto [slice, entries] : slices) {
      total += entries;
      const Range all = cells_of(slice);
      for (auto [tile, end] = placement_.tiles_in(all); tile < end; ++tile) {
        const Range range = overlap(all, placement_.range(tile));
        const Part part{range, entries * width_of(range) / width_of(all)};
        loads_[placement_.owner(tile)] += part.entries;
        if (may_cut && part.entries >= least_part) parts_[placement_.owner(tile)].push_back(part);
      }
    }
    return total;
  }

  void add_light(double entries) {
    const double density = entries / width_of(Range());
    for (size_t tile = 0; tile < placement_.size(); ++tile) {
      loads_[placement_.owner(tile)] += density * width_of(placement_.range(tile));
    }
  }

  // As many as it may cut.
  std::span<const Part> hottest_parts(NodeId worker) {
    std::vector<Part>& parts = parts_[worker];
    std::ranges::stable_sort(parts, std::greater(), &Part::entries);
    parts.resize(
        std::min<size_t>(parts.size(), std::max(kMostTilesCut, kMostCellsCut / tile_cells_)));
    return parts;
  }

  // The hottest part is most likely the newcomer, which has the fewest cells for each entry.
  void shed(NodeId worker) {
    const double piece = std::max(kPiece * mean_, kLeastPiece);
    for (const Part& part : hottest_parts(worker)) {
      const double excess = loads_[worker] - mean_;
      if (excess < piece / 2) break;
      // A crumb is not left behind.
      const double leaving = excess + piece / 2 < part.entries ? excess : part.entries;
      cut_off(part, leaving, static_cast<size_t>(std::ceil(leaving / piece)));
      loads_[worker] -= leaving;
    }
  }

  void cut_off(const Part& part, double entries, size_t pieces) {
    const auto width = static_cast<Position>(width_of(part.range) * (entries / part.entries));
    for (size_t i = 0; i < pieces; ++i) {
      const Position first = part.range.last - width + 1;
      const Range range{first + width * i / pieces, first + width * (i + 1) / pieces - 1};
      if (range.first <= range.last && range.first >= first) {
        pieces_.push_back({range, entries / pieces});
      }
    }
    end_tile_with(part);
  }

  void end_tile_with(const Part& part) {
    const size_t tile = placement_.tile_at(part.range.last);
    if (part.range.last < placement_.range(tile).last) {
      edits_.push_back({part.range.last + 1, placement_.owner(tile)});
    }
  }

  void give_to_lightest() {
    std::ranges::stable_sort(pieces_, std::greater(), &Part::entries);
    std::priority_queue<std::pair<double, NodeId>> lightest;
    for (const NodeId worker : workers_) lightest.emplace(-loads_[worker], worker);
    for (const Part& piece : pieces_) {
      const NodeId worker = lightest.top().second;
      lightest.pop();
      give(piece, worker);
      lightest.emplace(-loads_[worker], worker);
    }
  }

  // Stays with one worker for as long as that brings it nearer the mean.
  void fill_in_order() {
    std::ranges::sort(pieces_, {}, &Part::range);
    auto worker = workers_.begin();
    auto piece = pieces_.begin();
    while (piece != pieces_.end() && worker != workers_.end()) {
      loads_[*worker] + piece->entries / 2 < mean_ ? give(*piece++, *worker) : void(++worker);
    }
    pieces_.erase(pieces_.begin(), piece);
    give_to_lightest();
  }

  void give(const Part& piece, NodeId worker) {
    loads_[worker] += piece.entries;
    edits_.push_back({piece.range.first, worker});
  }

  const Placement& placement_;
  const std::span<const NodeId> workers_;
  const double mean_;
  const double tile_cells_;
  const WorthCutting worth_;
  const std::span<const HeavySlice> listed_;
  const std::span<const Load> counted_;
  std::vector<double> loads_;             // By node, less its allowance.
  std::vector<double> allowances_;        // By node: how many entries above the mean are its due.
  std::vector<std::vector<Part>> parts_;  // By node: those worth cutting.
  std::vector<Part> pieces_;              // Cut off, and waiting for an owner.
  Edits edits_;
};

}  // namespace

Edits spread(const Placement& placement, const Forecast& forecast, std::span<const NodeId> workers,
             Strategy strategy, const Weights& weights) {
  if (strategy == Strategy::kNaive) return {};
  return Spreader(placement, workers, forecast, weights).plan(strategy);
}

}  // namespace tidecp::partition

#include "partition/draft.h"

#include <algorithm>
#include <limits>
#include <numeric>

namespace tidecp::partition {
namespace {

constexpr Load kTolerance{.stored = 0.10, .arriving = 0.25};

// Over two of the smallest tiles, and over 16 standard deviations of a Poisson count.
constexpr Load kNoiseFloor{.stored = 1200, .arriving = 1024};

// Every voluntary move lowers the sum of this over all nodes, so rebalancing cannot cycle. It is
// steep past the aim, so that room in one load does not excuse an excess in the other.
double cost(double distance) {
  const double excess = std::max(0.0, distance - kAim);
  return distance * distance + 16 * excess * excess;
}

double cost(Load distance) { return cost(distance.stored) + cost(distance.arriving); }

double strain(Load distance, Load added) { return cost(distance + added) - cost(distance); }

}  // namespace

Gauge::Gauge(Load total, size_t workers)
    : mean_{total.stored / workers, total.arriving / workers},
      per_unit_{1 / std::max(kTolerance.stored * mean_.stored, kNoiseFloor.stored),
                1 / std::max(kTolerance.arriving * mean_.arriving, kNoiseFloor.arriving)} {}

Draft::Draft(const Placement& placement, std::vector<Load> loads, std::span<const size_t> lost,
             std::span<const NodeId> workers, const Weights& weights, Budget budget)
    : placement_(placement),
      loads_(std::move(loads)),
      workers_(workers),
      budget_(budget),
      gauge_(std::accumulate(loads_.begin(), loads_.end(), Load()), workers.size()),
      seats_(placement.size()),
      received_(workers.size()),
      sent_(kMaxNodes) {
  check(loads_.size() == placement.size() && !workers.empty(), "there are loads and workers");
  for (const double share : weights.shares(workers)) {
    distances_.push_back(gauge_.distance({}, share));
  }
  std::vector<size_t> seat_of_node(kMaxNodes, kNoSeat);
  for (size_t seat = 0; seat < seats(); ++seat) seat_of_node.at(workers[seat]) = seat;
  for (size_t tile = 0; tile < seats_.size(); ++tile) {
    seats_[tile] = seat_of_node.at(placement.owner(tile));
  }
  for (const size_t tile : lost) seats_.at(tile) = kNoSeat;
  for (size_t tile = 0; tile < seats_.size(); ++tile) {
    if (seats_[tile] != kNoSeat) distances_[seats_[tile]] += size(tile);
  }
}

void Draft::place(std::vector<size_t> tiles, Strategy strategy) {
  std::ranges::sort(tiles, {}, [&](size_t tile) {
    const double bulk = std::max(size(tile).stored, size(tile).arriving);
    return std::pair(strategy == Strategy::kMaxMinFit ? -bulk : 0, tile);
  });
  planned_ = distances_;
  for (const size_t tile : tiles) {
    size_t to = strategy == Strategy::kMaxMinFit ? kNoSeat : next_below_mean(tile);
    if (!evens(planned_, tile, to)) to = lightest_for(tile);
    if (!evens(planned_, tile, to)) continue;
    shift(planned_, tile, to);
    if (can_afford(tile, to) && evens(distances_, tile, to)) move(tile, to);
  }
}

bool Draft::evens(const std::vector<Load>& distances, size_t tile, size_t to) const {
  const size_t from = seats_[tile];
  if (to == kNoSeat || to == from) return false;
  return from == kNoSeat || strain(distances[to], size(tile)) + 1e-9 <
                                strain(distances[from] - size(tile), size(tile));
}

void Draft::shift(std::vector<Load>& distances, size_t tile, size_t to) const {
  if (seats_[tile] != kNoSeat) distances[seats_[tile]] -= size(tile);
  distances[to] += size(tile);
}

// With two loads, the lightest node is the one that this tile would strain least.
size_t Draft::lightest_for(size_t tile) const {
  const Load added = size(tile);
  size_t lightest = kNoSeat;
  double least = std::numeric_limits<double>::infinity();
  for (size_t seat = 0; seat < seats(); ++seat) {
    const double here = strain(planned_[seat], added);
    if (here < least && has_slot(seat)) {
      least = here;
      lightest = seat;
    }
  }
  return lightest;
}

// Stays with one node for as long as that brings it nearer the mean.
size_t Draft::next_below_mean(size_t tile) {
  for (size_t tried = 0; tried < seats(); ++tried, walk_ = (walk_ + 1) % seats()) {
    if (strain(planned_[walk_], size(tile)) < 0 && has_slot(walk_)) return walk_;
  }
  return kNoSeat;
}

void Draft::move(size_t tile, size_t seat) {
  shift(distances_, tile, seat);
  seats_[tile] = seat;
  for (Spent* spent : {&sent_[placement_.owner(tile)], &received_[seat]}) {
    spent->cells += loads_[tile].stored;
    ++spent->tiles;
  }
  edits_.push_back({placement_.range(tile).first, workers_[seat]});
}

}  // namespace tidecp::partition

#include "tools/study/tiles/round_replay.h"

#include <algorithm>
#include <numeric>

#include "base/team.h"
#include "partition/spread.h"

namespace tidecp::partition {
namespace {

constexpr size_t kFirstTilesPerNode = 32;
constexpr uint64_t kBudgetCells = 2'000'000;
constexpr size_t kSamplesPerNodeRound = 128;
constexpr size_t kSamplesPerCut = 32;

template <class Plan>
Edits timed(Duration& slowest, Plan plan) {
  const Time start = std::chrono::steady_clock::now();
  Edits edits = plan();
  slowest = std::max(slowest, std::chrono::steady_clock::now() - start);
  return edits;
}

}  // namespace

RoundReplay::RoundReplay(Options options)
    : options_(options), workers_(first_nodes(options.nodes)) {
  placement_ = Placement::even(workers_, kFirstTilesPerNode);
}

void RoundReplay::preload(std::span<const Position> sample, double entries) {
  const auto weight = static_cast<float>(options_.cells_per_entry * entries / sample.size());
  std::vector<Sample> more;
  more.reserve(sample.size());
  for (const Position position : sample) more.push_back({position, weight, 0});
  insert(std::move(more));
  settle();
}

void RoundReplay::settle() {
  while (rebalance_once()) {
  }
}

void RoundReplay::run_round(std::span<const Stripe> stripes) {
  if (options_.forecasts) spread_for(stripes);
  absorb(stripes);

  const std::vector<TileLoad> loads = measure();
  const std::vector<Load> nodes = totals(loads);
  const Load total = std::reduce(nodes.begin(), nodes.end(), Load());
  const Limits most = limits(total, nodes.size(), options_.strategy);
  score_.worst_stored =
      std::max(score_.worst_stored,
               std::ranges::max(nodes, {}, &Load::stored).stored * nodes.size() / total.stored);
  score_.most_tiles = std::max(score_.most_tiles, placement_.size());
  ++score_.rounds;
  if (continuing_ || !is_balanced(nodes) ||
      is_crowded(loads.size(), settled_tiles_, nodes.size()) ||
      std::ranges::any_of(loads, [&](auto& load) { return needs_split(load.load(), most); })) {
    continuing_ = rebalance_once();
    ++score_.rebalances;
  }
}

void RoundReplay::spread_for(std::span<const Stripe> stripes) {
  Forecast forecast{.stored = static_cast<uint64_t>(stored_)};
  for (const Stripe& stripe : stripes) {
    SliceCounter counter(stripe.sources.size(), stripes.size(), workers_.size());
    counter.add(stripe.sources);
    forecast.entries += stripe.sources.size();
    std::ranges::copy(std::move(counter).heavy(), std::back_inserter(forecast.heavy));
  }
  if (options_.passes_bursts && bursts_matter(forecast.entries, workers_.size())) {
    for (const Load total : totals(measure())) forecast.counted.push_back({.stored = total.stored});
    for (const Stripe& stripe : stripes) {
      for (const Position at : stripe.positions)
        ++forecast.counted[placement_.owner_at(at)].arriving;
    }
  }
  score_.forecast_slices += forecast.heavy.size();
  score_.spread_cells += edit(timed(score_.slowest_spread, [&] {
    return spread(placement_, forecast, workers_, options_.strategy);
  }));
}

void RoundReplay::absorb(std::span<const Stripe> stripes) {
  size_t entries = 0;
  for (const Stripe& stripe : stripes) entries += stripe.positions.size();
  const size_t stride = 1 + entries / (kSamplesPerNodeRound * workers_.size());
  const Sample weights{0, static_cast<float>(options_.cells_per_entry * stride),
                       static_cast<float>(stride)};
  std::vector<uint64_t> by_worker(workers_.size());
  std::vector<bool> busy(placement_.size());
  std::vector<Sample> more;
  for (const Stripe& stripe : stripes) {
    for (size_t i = 0; i < stripe.positions.size(); ++i) {
      const size_t tile = placement_.tile_at(stripe.positions[i]);
      busy[tile] = true;
      ++by_worker[placement_.owner(tile)];
      if (i % stride == 0) more.emplace_back(weights).position = stripe.positions[i];
    }
  }
  size_t tile = 0;
  for (Sample& sample : samples_) {
    while (sample.position > placement_.range(tile).last) ++tile;
    sample.arriving *= sample.arriving < 1e-9 ? 0 : arrival_decay(busy[tile]);
  }
  insert(std::move(more));
  score_.evenness.add_round(by_worker);
  score_.arrived_cells += options_.cells_per_entry * entries;
}

// One step, as engine::rebalance() takes it. Returns whether it changed anything.
bool RoundReplay::rebalance_once() {
  std::vector<TileLoad> loads = measure();
  const std::vector<Load> nodes = totals(loads);
  const Limits most =
      limits(std::reduce(nodes.begin(), nodes.end(), Load()), nodes.size(), options_.strategy);
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    if (const Split split = wants_split(loads[tile], most)) loads[tile].cuts = cuts_of(tile, split);
  }
  const Edits reshapes = reshape(placement_, loads, most);
  edit(reshapes);
  loads = measure();
  const Edits moves = timed(score_.slowest_rebalance, [&] {
    return rebalance(placement_, loads, workers_, options_.strategy, kBudgetCells);
  });
  score_.rebalanced_cells += edit(moves);
  settled_tiles_ = placement_.size();
  return !reshapes.empty() || !moves.empty();
}

std::vector<Position> RoundReplay::cuts_of(size_t tile, Split split) const {
  const auto weight = split.by_arriving ? &Sample::arriving : &Sample::stored;
  const std::span<const Sample> samples = samples_in(placement_.range(tile));
  double total = 0;
  for (const Sample& sample : samples) total += sample.*weight;
  const double step = total / (split.pieces * kSamplesPerCut);
  std::vector<Position> drawn;
  double passed = 0;
  for (const Sample& sample : samples) {
    passed += sample.*weight;
    drawn.resize(static_cast<size_t>(passed / step), sample.position);
  }
  return choose_cuts(std::move(drawn), split.pieces);
}

// Returns the cells that change their owner.
double RoundReplay::edit(const Edits& edits) {
  const Placement before = std::exchange(placement_, placement_.edited(edits));
  double cells = 0;
  for (const Placement::Edit& edit : edits) {
    if (!edit.owner || *edit.owner == before.owner_at(edit.first)) continue;
    for (const Sample& sample : samples_in(placement_.range(placement_.tile_at(edit.first)))) {
      cells += sample.stored;
    }
  }
  score_.edits += edits.size();
  return cells;
}

std::span<const RoundReplay::Sample> RoundReplay::samples_in(Range range) const {
  return {std::ranges::lower_bound(samples_, range.first, {}, &Sample::position),
          std::ranges::upper_bound(samples_, range.last, {}, &Sample::position)};
}

std::vector<TileLoad> RoundReplay::measure() const {
  std::vector<TileLoad> loads(placement_.size());
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    Load sum;
    for (const Sample& sample : samples_in(placement_.range(tile))) {
      sum += {sample.stored, sample.arriving};
    }
    loads[tile] = {static_cast<uint64_t>(sum.stored), sum.arriving};
  }
  return loads;
}

std::vector<Load> RoundReplay::totals(std::span<const TileLoad> loads) const {
  std::vector<Load> nodes(workers_.size());
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    nodes[placement_.owner(tile)] += loads[tile].load();
  }
  return nodes;
}

void RoundReplay::insert(std::vector<Sample> more) {
  for (const Sample& sample : more) stored_ += sample.stored;
  std::ranges::sort(more, {}, &Sample::position);
  const auto middle = samples_.insert(samples_.end(), more.begin(), more.end());
  std::ranges::inplace_merge(samples_, middle, {}, &Sample::position);
}

}  // namespace tidecp::partition

#include "tools/study/tiles/replay.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/team.h"

namespace tidecp::partition {
namespace {

constexpr double kEntriesPerNodeSecond = 1500;
constexpr int kStepsPerHour = 12;
constexpr size_t kFirstTilesPerNode = 32;
constexpr size_t kSamplesPerPiece = 32;
constexpr uint64_t kBudgetCells = 3'000'000;

Load sum(std::span<const Load> loads) { return std::reduce(loads.begin(), loads.end(), Load()); }

Load peak(std::span<const Load> loads) {
  return {std::ranges::max(loads, {}, &Load::stored).stored,
          std::ranges::max(loads, {}, &Load::arriving).arriving};
}

// The fewest cells that one node must send to get within `most`, if any part of a tile could move.
double least_to_shed(std::vector<Load> tiles, Load most) {
  Load excess = sum(tiles) - most;
  std::ranges::sort(tiles, {}, [](Load tile) { return tile.stored / (tile.arriving + 1e-9); });
  double cells = 0;
  for (const Load tile : tiles) {
    if (excess.arriving <= 0) break;
    cells += tile.stored * std::min(1.0, excess.arriving / (tile.arriving + 1e-9));
    excess.arriving -= tile.arriving;
  }
  return std::max(cells, excess.stored);
}

}  // namespace

Replay::Replay(Options options)
    : options_(options),
      stream_(options.seed, options.source_bits, kEntriesPerNodeSecond * options.nodes),
      random_(options.seed),
      workers_(first_nodes(options.nodes)),
      past_cells_(kMaxNodes) {
  placement_ = Placement::even(workers_, kFirstTilesPerNode);
}

Replay::Score Replay::run(int hours) {
  for (int hour = 0; hour <= hours; ++hour) {
    if (hour == 1) score_ = {};
    if (hour > 0) stream_.change_sources();
    if (hour > 0 && options_.hourly_spans) {
      const std::vector<Load> open = totals();
      for (const NodeId node : workers_) past_cells_[node] += open[node].stored;
      past_tiles_ += placement_.size();
      stream_.forget_stored();
    }
    for (int step = 0; step < kStepsPerHour; ++step) {
      plan(score_.moves);
      stream_.advance(3600.0 / kStepsPerHour);
      note_balance();
    }
  }
  score_.tiles = past_tiles_ + placement_.size();
  return score_;
}

Replay::Moves Replay::add_node() {
  workers_.push_back(workers_.size());
  Moves moves;
  plan(moves);
  note_balance();
  return moves;
}

Replay::Moves Replay::remove_node() {
  workers_.pop_back();
  Moves moves;
  plan(moves);
  note_balance();
  return moves;
}

std::vector<TileLoad> Replay::measure() const {
  std::vector<TileLoad> loads(placement_.size());
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    loads[tile] = stream_.load(placement_.range(tile));
  }
  return loads;
}

// Of the workers only, whose ids are their seats.
std::vector<Load> Replay::totals() const {
  std::vector<Load> totals(kMaxNodes);
  for (size_t tile = 0; tile < placement_.size(); ++tile) {
    totals[placement_.owner(tile)] += stream_.load(placement_.range(tile)).load();
  }
  totals.resize(workers_.size());
  return totals;
}

void Replay::reshape_tiles() {
  const Limits most = limits(stream_.load(Range()).load(), workers_.size(), options_.strategy);
  std::vector<TileLoad> loads = measure();
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    const Split split = wants_split(loads[tile], most);
    if (!split) continue;
    std::vector<Position> sample =
        stream_.sample(placement_.range(tile), split.by_arriving, split.pieces * kSamplesPerPiece);
    if (!options_.split_slices) {
      for (Position& position : sample) position &= kSliceMask;
    }
    loads[tile].cuts = choose_cuts(std::move(sample), split.pieces);
    if (!options_.split_slices) {
      for (Position& cut : loads[tile].cuts) cut = (cut + ~kSliceMask) & kSliceMask;
    }
  }
  placement_ = placement_.edited(reshape(placement_, loads, most));
}

void Replay::plan(Moves& moves) {
  reshape_tiles();
  reshape_tiles();
  const std::vector<TileLoad> loads = measure();
  const bool draining =
      std::ranges::any_of(std::views::iota(size_t{0}, loads.size()),
                          [&](size_t tile) { return placement_.owner(tile) >= workers_.size(); });
  if (!draining && is_balanced(totals())) return;

  const Placement before = placement_;
  for (;;) {
    const Time start = std::chrono::steady_clock::now();
    const Edits edits = rebalance(placement_, loads, workers_, options_.strategy, kBudgetCells);
    score_.slowest_plan = std::max(score_.slowest_plan, std::chrono::steady_clock::now() - start);
    if (edits.empty()) break;
    for (const auto& edit : edits) moves.cells += loads[placement_.tile_at(edit.first)].stored;
    placement_ = placement_.edited(edits);
  }
  if (placement_ == before) return;
  const std::vector<Load> after = totals();
  const Load mean{sum(after).stored / after.size(), sum(after).arriving / after.size()};
  moves.least_to_even += least_cells(before, mean, mean.stored);
  moves.least_to_match +=
      least_cells(before, peak(after), std::ranges::min(after, {}, &Load::stored).stored);
}

double Replay::least_cells(const Placement& before, Load most, double fewest_cells) const {
  std::vector<std::vector<Load>> tiles(kMaxNodes);
  for (size_t tile = 0; tile < before.size(); ++tile) {
    tiles[before.owner(tile)].push_back(stream_.load(before.range(tile)).load());
  }
  double sent = 0;
  double received = 0;
  for (NodeId node = 0; node < kMaxNodes; ++node) {
    const bool works = node < workers_.size();
    sent += least_to_shed(tiles[node], works ? most : Load());
    if (works) received += std::max(0.0, fewest_cells - sum(tiles[node]).stored);
  }
  return std::max(sent, received);
}

void Replay::note_balance() {
  std::vector<Load> nodes = totals();
  for (const NodeId node : workers_) {
    nodes[node].stored += past_cells_[node];
    const double expected = nodes[node].arriving / SkewedStream::kDecaySeconds;
    nodes[node].arriving = std::poisson_distribution<int>(std::max(expected, 1e-9))(random_);
  }
  const Load total = sum(nodes);
  const Load now{peak(nodes).stored * nodes.size() / total.stored,
                 peak(nodes).arriving * nodes.size() / total.arriving};
  score_.worst = peak(std::array{score_.worst, now});
  score_.stored = total.stored;
}

}  // namespace tidecp::partition

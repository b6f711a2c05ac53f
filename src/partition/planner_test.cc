#include "partition/planner.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "base/team.h"
#include "tools/study/tiles/replay.h"

namespace tidecp::partition {
namespace {

std::map<NodeId, size_t> count_by_owner(const Edits& edits) {
  std::map<NodeId, size_t> counts;
  for (const auto& edit : edits) ++counts[*edit.owner];
  return counts;
}

class Balancing : public testing::TestWithParam<Strategy> {};
INSTANTIATE_TEST_SUITE_P(Planner, Balancing,
                         testing::Values(Strategy::kGreedyTarget, Strategy::kMaxMinFit));

TEST_P(Balancing, BothLoadsStayEvenThroughSkewAJoinAndALeave) {
  for (const size_t nodes : {2, 9, 64, 1000}) {
    Replay replay({.nodes = nodes, .strategy = GetParam(), .source_bits = 16, .seed = 7});
    const Replay::Score score = replay.run(2);
    EXPECT_LE(score.worst.stored, 1.10) << nodes;
    EXPECT_LE(score.worst.arriving, 1.25) << nodes;
    for (const Replay::Moves& moves : {score.moves, replay.add_node(), replay.remove_node()}) {
      EXPECT_LE(moves.cells, 1.5 * moves.least_to_even) << nodes;
    }
    EXPECT_LE(replay.run(1).worst.stored, 1.10) << nodes;
  }
}

TEST(Planner, WholeSlicesAndTheNaiveSplitCannotBalance) {
  EXPECT_GT(Replay({64, Strategy::kNaive, true, false, 16}).run(1).worst.stored, 3);
  EXPECT_GT(Replay({64, Strategy::kMaxMinFit, false, false, 16}).run(1).worst.stored, 3);
}

TEST(Planner, TilesStayFewAsHeavyHostsComeAndGo) {
  const Replay::Score score = Replay({.nodes = 64, .source_bits = 14}).run(25);
  EXPECT_LT(score.tiles,
            2.5 * score.stored / limits({score.stored}, 64, Strategy::kMaxMinFit).stored);
}

TEST(Planner, ScatteredSliversAreGatheredAndJoined) {
  const std::vector<NodeId> workers = first_nodes(8);
  Edits scattered;
  for (Position tile = 0; tile < 4096; ++tile) scattered.push_back({tile << 52, tile % 8});
  Placement placement = Placement().edited(scattered);
  const auto measure = [&] {
    std::vector<TileLoad> loads(placement.size());
    for (size_t tile = 0; tile < loads.size(); ++tile) {
      loads[tile].stored = (placement.range(tile).last - placement.range(tile).first) >> 40;
    }
    return loads;
  };
  for (int step = 0; step < 30; ++step) {
    const Limits most = limits({0x1p24}, workers.size(), Strategy::kMaxMinFit);
    placement = placement.edited(
        rebalance(placement, measure(), workers, Strategy::kMaxMinFit, UINT64_MAX));
    placement = placement.edited(reshape(placement, measure(), most));
  }
  EXPECT_LT(placement.size(), 8 * 80);
  std::vector<Load> totals(workers.size());
  const std::vector<TileLoad> loads = measure();
  for (size_t tile = 0; tile < loads.size(); ++tile)
    totals[placement.owner(tile)] += loads[tile].load();
  EXPECT_TRUE(is_balanced(totals));
}

TEST_P(Balancing, AnEmptyNodeIsFilledWithinTheBudget) {
  Placement placement = Placement::even(first_nodes(9), 40);
  const std::vector<TileLoad> loads(placement.size(), {100'000, 1000});
  const std::vector<NodeId> workers = first_nodes(10);
  EXPECT_TRUE(rebalance(placement, loads, first_nodes(9), GetParam(), 250'000).empty());
  size_t moved = 0;
  for (Edits edits; !(edits = rebalance(placement, loads, workers, GetParam(), 250'000)).empty();) {
    ASSERT_LE(edits.size(), 2);
    ASSERT_EQ(count_by_owner(edits)[9], edits.size());
    moved += edits.size();
    placement = placement.edited(edits);
  }
  EXPECT_GE(moved, 33);
  EXPECT_LE(moved, 36);
}

TEST_P(Balancing, RandomWeightsAreFollowed) {
  std::mt19937_64 random(2);
  for (int trial = 0; trial < 100; ++trial) {
    const std::vector<NodeId> workers = first_nodes(2 + random() % 47);
    Weights weights;
    double sum = 0;
    for (const NodeId node : workers) sum += weights.percent[node] = 13 + random() % 138;
    Placement placement = Placement::even(workers, 100);
    const std::vector<TileLoad> loads(placement.size(), {100'000, 1000});
    for (Edits edits;
         !(edits = rebalance(placement, loads, workers, GetParam(), 1'000'000, weights)).empty();) {
      placement = placement.edited(edits);
    }
    auto tiles = count_by_owner(Placement().edits_to(placement));
    const double even = 1.0 * placement.size() / workers.size();
    const double most = std::ranges::max(weights.percent | std::views::values) / sum;
    // No node gets over half more than an even part, and all move towards that alike.
    const double kept = std::min(1.0, even / 2 / std::max(most * placement.size() - even, 1.0));
    for (const NodeId node : workers) {
      const double due = std::lerp(even, weights.percent[node] / sum * placement.size(), kept);
      EXPECT_LE(tiles[node], due + 5) << trial;
      EXPECT_GE(tiles[node], due - 12) << trial;
    }
  }
}

TEST_P(Balancing, RandomLoadsSettleWithEveryTileOnAWorker) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    Placement placement = Placement::even(first_nodes(1 + random() % 12), 1 + random() % 90);
    const std::vector<NodeId> workers = first_nodes(1 + random() % 12);
    std::vector<TileLoad> loads(placement.size());
    for (TileLoad& load : loads) {
      load = {(uint64_t{1} << random() % 20) - 1, static_cast<double>((1 << random() % 20) - 1)};
    }
    for (size_t step = 0;; ++step) {
      ASSERT_LE(step, 2 * placement.size()) << trial;
      const Edits edits = rebalance(placement, loads, workers, GetParam(), 200'000);
      if (edits.empty()) break;
      placement = placement.edited(edits);
    }
    for (size_t tile = 0; tile < placement.size(); ++tile) {
      ASSERT_LT(placement.owner(tile), workers.size());
    }
  }
}

TEST(Planner, LostTilesAreSpreadEvenIfOneWorkerIsEmpty) {
  const Placement placement = Placement::even(first_nodes(9), 36);
  const std::vector<TileLoad> known(placement.size(), {100'000, 1000});
  std::vector<size_t> lost(36);
  std::iota(lost.begin(), lost.end(), 0);  // Node 0 has come back with nothing.
  for (const Strategy strategy :
       {Strategy::kNaive, Strategy::kGreedyTarget, Strategy::kMaxMinFit}) {
    for (const auto& loads : {known, {}, std::vector<TileLoad>(placement.size())}) {
      const Edits edits = assign_lost(placement, loads, lost, first_nodes(9), strategy);
      ASSERT_EQ(edits.size(), lost.size());
      for (const auto& edit : edits) EXPECT_LT(placement.tile_at(edit.first), 36);
      for (const auto [owner, tiles] : count_by_owner(edits)) EXPECT_LE(tiles, 6);
    }
  }
}

TEST(Planner, TheNaiveSplitMovesOnlyWhatItMust) {
  const Placement placement = Placement::even(first_nodes(3), 4);
  std::vector<TileLoad> loads(placement.size());
  loads[0] = loads[1] = {1'000'000, 1e6};
  EXPECT_TRUE(rebalance(placement, loads, first_nodes(4), Strategy::kNaive, UINT64_MAX).empty());
  EXPECT_EQ(rebalance(placement, loads, first_nodes(2), Strategy::kNaive, UINT64_MAX).size(), 4);
}

TEST(Planner, SmallDifferencesAndSmallLoadsCountAsBalanced) {
  const auto balanced = [](std::vector<Load> totals) { return is_balanced(totals); };
  EXPECT_TRUE(balanced({{1.06e6, 1.15e5}, {0.94e6, 0.85e5}}));
  EXPECT_FALSE(balanced({{1.08e6, 1e5}, {0.92e6, 1e5}}));
  EXPECT_FALSE(balanced({{1e6, 1.2e5}, {1e6, 0.8e5}}));
  EXPECT_TRUE(balanced({{500, 300}, {0, 0}}));
  std::vector<Load> one_empty(1000, {1e6, 1e5});
  one_empty.back() = {};
  EXPECT_FALSE(balanced(one_empty));
}

}  // namespace
}  // namespace tidecp::partition

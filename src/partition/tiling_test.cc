#include <gtest/gtest.h>

#include "partition/planner.h"

namespace tidecp::partition {
namespace {

constexpr Position slice(uint64_t number) { return number << 32; }

TEST(Tiling, LargeAndHotTilesSplitButTinyTensorsAndNaiveOnesDoNot) {
  const Limits large = limits({3e10, 4.5e7}, 100, Strategy::kMaxMinFit);
  EXPECT_FALSE(wants_split({5'000'000, 100}, large));
  EXPECT_EQ(wants_split({5'000'001, 100}, large).pieces, 2);
  EXPECT_FALSE(wants_split({5'000'001, 100}, large).by_arriving);
  EXPECT_EQ(wants_split({10, 2e6}, large).pieces, 48);
  EXPECT_TRUE(wants_split({10, 2e6}, large).by_arriving);
  EXPECT_FALSE(needs_split({5'000'001, 100}, large));
  EXPECT_TRUE(needs_split({8'000'000, 100}, large));
  EXPECT_FALSE(wants_split({200, 200}, limits({200, 200}, 9, Strategy::kMaxMinFit)));
  EXPECT_FALSE(wants_split({1'000'000'000, 1e9}, limits({1e9, 1e9}, 9, Strategy::kNaive)));
}

TEST(Tiling, OnlyHeavySlicesAreCutInside) {
  std::vector<Position> sample(100);
  for (uint64_t i = 0; i < 100; ++i) sample[i] = slice(i / 4) + 7 + i;
  EXPECT_EQ(choose_cuts(sample, 2), std::vector{slice(12)});
  for (uint64_t i = 0; i < 200; ++i) sample.push_back(slice(50) + 1 + i);
  EXPECT_EQ(choose_cuts(sample, 3), std::vector({slice(50) + 1, slice(50) + 101}));
}

TEST(Tiling, OneHotPositionIsIsolatedAndThenLeftAlone) {
  std::vector<Position> sample(100, slice(5) + 9);
  EXPECT_TRUE(choose_cuts(sample, 8).empty());
  EXPECT_TRUE(choose_cuts({}, 8).empty());
  sample.insert(sample.end(), {slice(1), slice(8)});
  EXPECT_EQ(choose_cuts(sample, 8), std::vector({slice(5) + 9, slice(5) + 10}));
}

TEST(Tiling, ReshapingCutsAndJoinsButChangesNoOwner) {
  const Placement before = Placement::even(std::vector<NodeId>{0, 1}, 4);
  const Position inside = before.range(6).first + 5;
  const std::vector<TileLoad> loads = {
      {100}, {100}, {400}, {10}, {10}, {10, 900}, {5000, 0, {1, inside}}, {10}};
  const Placement after = before.edited(reshape(before, loads, {1000, 1000}));

  std::vector<Position> firsts(after.size());
  for (size_t tile = 0; tile < after.size(); ++tile) {
    firsts[tile] = after.range(tile).first;
    EXPECT_EQ(after.owner(tile), before.owner_at(after.range(tile).last));
  }
  const auto first = [&](size_t tile) { return before.range(tile).first; };
  EXPECT_EQ(firsts,
            std::vector({first(0), first(2), first(4), first(5), first(6), inside, first(7)}));
}

TEST(Tiling, ATinyTensorKeepsItsFirstTilesButNotEveryLaterOne) {
  const std::vector<NodeId> nodes{0, 1, 2};
  const Limits tiny = limits({5000, 0}, nodes.size(), Strategy::kMaxMinFit);
  Placement placement = Placement::even(nodes, 32);
  const auto idle = [&] { return std::vector<TileLoad>(placement.size(), TileLoad{3}); };
  EXPECT_TRUE(reshape(placement, idle(), tiny).empty());

  for (uint64_t hot = 0; hot < 500; ++hot) {
    Edits cuts;
    for (NodeId piece = 0; piece < 6; ++piece)
      cuts.push_back({(mix(hot) & kSliceMask) + piece, piece % 3});
    placement = placement.edited(cuts);
    placement = placement.edited(rebalance(placement, idle(), nodes, Strategy::kMaxMinFit, 1000));
    placement = placement.edited(reshape(placement, idle(), tiny));
    ASSERT_LE(placement.size(), 100 * nodes.size()) << hot;
  }
}

}  // namespace
}  // namespace tidecp::partition

#include "engine/lost_tiles.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

// Four nodes had six tiles each. Returns the new owners of all, as digits.
std::string owners_after(const std::vector<NodeId>& survivors, const std::vector<NodeId>& workers,
                         const std::map<size_t, NodeId>& claimed = {}) {
  const auto before = partition::Placement::even(std::vector<NodeId>{0, 1, 2, 3}, 6);
  std::map<NodeId, TileLoads> loads;
  for (const NodeId node : survivors) loads[node] = TileLoads(6, {1'000'000, 1000});
  const auto after =
      before.edited(deal_lost(before, loads, workers, partition::Strategy::kMaxMinFit, claimed));
  std::string owners;
  for (size_t tile = 0; tile < after.size(); ++tile) owners += std::to_string(after.owner(tile));
  return owners;
}

TEST(Recovery, EachHeirTakesNeighbouringTiles) {
  EXPECT_EQ(owners_after({0, 1, 3}, {0, 1, 3}), "000000111111001133333333");
}

TEST(Recovery, AfterARestartOfAllOnlyTheTilesOfAnAbsentNodeMove) {
  EXPECT_EQ(owners_after({}, {0, 1, 2, 3}), "000000111111222222333333");
  EXPECT_EQ(owners_after({}, {0, 1, 3}), "000000111111001133333333");
}

TEST(Recovery, TilesThatAreRebuiltStayWithTheirHeir) {
  std::map<size_t, NodeId> claimed;
  for (size_t tile = 12; tile < 18; ++tile) claimed[tile] = 1;
  EXPECT_EQ(owners_after({0, 1}, {0, 1}, claimed), "000000111111111111000011");
}

}  // namespace
}  // namespace tidecp::engine

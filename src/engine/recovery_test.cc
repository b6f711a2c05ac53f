#include "engine/recovery.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

// Four nodes had six tiles each. Returns the new owners of all, as digits.
std::string owners_after(const std::vector<NodeId>& survivors, const std::vector<NodeId>& workers) {
  const auto before = partition::Placement::even(std::vector<NodeId>{0, 1, 2, 3}, 6);
  std::map<NodeId, TileLoads> loads;
  for (const NodeId node : survivors) loads[node] = TileLoads(6, {1'000'000, 1000});
  const auto after =
      before.edited(deal_lost(before, loads, workers, partition::Strategy::kMaxMinFit));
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

}  // namespace
}  // namespace tidecp::engine

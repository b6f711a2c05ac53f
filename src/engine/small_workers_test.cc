#include "engine/small_workers.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

// Nodes 0 and 1 own the tiles, and have 1,000 bytes each.
bool is_small(uint64_t usable_bytes, uint64_t needed_by_each) {
  const auto placement = partition::Placement::even(std::vector<NodeId>{0, 1}, 4);
  const MemoryUse owner{1000, needed_by_each};
  return find_small_workers(placement, {{0, owner}, {1, owner}, {2, {usable_bytes}}}).contains(2);
}

TEST(SmallWorkers, ANewcomerGetsTilesOnlyIfAnEvenShareFits) {
  EXPECT_TRUE(is_small(300, 600));
  EXPECT_FALSE(is_small(400, 600));
}

TEST(SmallWorkers, AMachineLikeTheOthersAlwaysGetsTiles) {
  EXPECT_FALSE(is_small(950, 3000));
  EXPECT_FALSE(is_small(950, 0));
  EXPECT_FALSE(is_small(0, 600));
}

TEST(SmallWorkers, ARestartOfAllGivesNoTileToASmallOneThatHadNone) {
  EXPECT_TRUE(is_small(800, 0));
}

}  // namespace
}  // namespace tidecp::engine

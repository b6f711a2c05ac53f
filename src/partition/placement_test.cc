#include "partition/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tidecp::partition {
namespace {

TEST(Placement, EvenRangesCoverTheLineAndCutNoSlice) {
  const std::vector<NodeId> nodes = {2, 5, 7};
  const Placement placement = Placement::even(nodes, 4);
  ASSERT_EQ(placement.size(), 12);
  EXPECT_EQ(placement.range(0).first, 0);
  EXPECT_EQ(placement.range(11).last, ~Position{0});
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    const Range range = placement.range(tile);
    EXPECT_EQ(placement.owner(tile), nodes[tile / 4]);
    EXPECT_EQ(range.first & ~kSliceMask, 0);
    EXPECT_NEAR(static_cast<double>(range.last - range.first), 0x1p64 / 12, 0x1p33);
  }
}

TEST(Placement, RandomEditsAgreeWithAMap) {
  std::mt19937_64 random(1);
  Placement placement;
  std::map<Position, NodeId> model = {{0, 0}};
  for (int step = 0; step < 2000; ++step) {
    std::vector<Placement::Edit> edits(random() % 5);
    for (auto& [first, owner] : edits) {
      first = random() % 40 - 20;  // Both ends of the line.
      if (first == 0 || random() % 2 == 0) {
        owner = model[first] = random() % 4;
      } else {
        model.erase(first);
      }
    }
    const Placement next = placement.edited(edits);
    ASSERT_EQ(placement.edited(placement.edits_to(next)), next);
    ASSERT_EQ(wire::decode<Placement>(wire::encode(next)), next);
    placement = next;

    ASSERT_EQ(placement.size(), model.size());
    for (Position position = -25; position != 25; ++position) {
      const auto [first, owner] = *std::prev(model.upper_bound(position));
      ASSERT_EQ(placement.owner_at(position), owner);
      ASSERT_EQ(placement.range(placement.tile_at(position)).first, first);
      ASSERT_TRUE(placement.range(placement.tile_at(position)).contains(position));
    }
  }
}

TEST(Placement, TheFirstTileCannotBeJoinedAway) {
  const Placement placement = Placement::even(std::vector<NodeId>{3, 4}, 1);
  EXPECT_EQ(placement.edited(std::vector<Placement::Edit>{{0, std::nullopt}}), placement);
}

}  // namespace
}  // namespace tidecp::partition

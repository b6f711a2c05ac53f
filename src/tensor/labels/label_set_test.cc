#include "tensor/labels/label_set.h"

#include <gtest/gtest.h>

#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

TEST(LabelSet, ItsPartsShareItsLabelsAndMeetOnlyNearbyBlocks) {
  constexpr Index kLabels = 6400;
  LabelSet set(kLabels);
  std::vector<Piece> pieces;
  for (Index label = 70; label < kLabels; label += 3) {
    set.insert(label);
    pieces.push_back({{label}, 0, 1});
  }
  const RunPointer run = build_run({4, Values::kCount}, pieces);
  const std::vector<LabelSet> parts = set.split(500);
  ASSERT_EQ(parts.size(), 5);
  std::vector<int> holders(pieces.size());
  for (const LabelSet& part : parts) {
    EXPECT_NEAR(part.size(), set.size() / 5.0, 32);
    const Subset subset(part);
    size_t met = 0;
    for (size_t block = 0; block < run->blocks(); ++block) met += subset.may_meet(*run, block);
    EXPECT_LT(met, run->blocks() / 2);
    for (size_t i = 0; i < pieces.size(); ++i) {
      holders[i] += part.contains(pieces[i].cell[0]) && subset.may_meet(*run, i / kBlockCells);
    }
  }
  EXPECT_EQ(holders, std::vector(pieces.size(), 1));
  EXPECT_EQ(LabelSet(kLabels).split(500).size(), 1);
}

}  // namespace
}  // namespace tidecp::tensor

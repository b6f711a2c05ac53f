#include "cluster/ledger/formats/formats.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "cluster/ledger/formats/format5.h"
#include "cluster/ledger/formats/samples.h"
#include "cluster/ledger/whole_coverage.h"

namespace tidecp::ledger {
namespace {

void expect_whole(const Checkpoint& checkpoint) {
  EXPECT_EQ(checkpoint.through, 1);
  EXPECT_TRUE(checkpoint.has_model);
  ASSERT_EQ(checkpoint.tiles.size(), 2);
  EXPECT_EQ(checkpoint.tiles[1].range, Range{.first = Position{1} << 63});
  EXPECT_EQ(checkpoint.tiles[1].writer, 1);
  EXPECT_TRUE(checkpoint.tiles[1].has_cells);
  EXPECT_EQ(checkpoint.receipts.at(1).id.value, 4);
}

TEST(Upgrade, ARecordOfACheckpointSavesEveryTile) {
  expect_whole(
      std::get<Checkpoint>(decode_record("\2" + absl::HexStringToBytes(kRecordOfFormat2))));
  EXPECT_EQ(
      std::get<Retain>(decode_record("\2" + wire::encode(format5::Record(format5::Retain{7}))))
          .bins,
      7);
}

TEST(Upgrade, ASnapshotKeepsWhatIsAroundItsCheckpoint) {
  const auto state = decode_snapshot("\2" + absl::HexStringToBytes(kSnapshotOfFormat2));
  EXPECT_EQ(state.batches.count, 2);
  EXPECT_EQ(whole_coverage(state, 1), (Coverage{{"p", {{0, 0}}}}));
  EXPECT_EQ(state.batches.find({"p", 1})->version, 2);
  ASSERT_EQ(state.catalog.checkpoints.size(), 1);
  expect_whole(state.catalog.newest());
  EXPECT_EQ(state.catalog.checkpoints[0].current, std::vector{Region()});
  EXPECT_TRUE(state.catalog.is_damaged());
  EXPECT_EQ(state.catalog.stripe(2).receipt.id.value, 2);
  EXPECT_EQ(state.retention.bins, 7);
}

}  // namespace
}  // namespace tidecp::ledger

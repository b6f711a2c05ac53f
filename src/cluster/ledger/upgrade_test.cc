#include "cluster/ledger/upgrade.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

// Both were written in format 2. Two nodes saved a tile each after stripe 1, stripe 2 followed,
// and then node 1 lost a fragment of the checkpoint.
constexpr const char* kRecord =
    "05030100018080808080808080800101010200010203050101030a010304050101030a0103";
constexpr const char* kSnapshot =
    "0002000161010064010000000101620100650201010000030200010101700100010201017002000100010102000100"
    "0200030100018080808080808080800101010200010203050101030a010304050101030a010101000102040101030a"
    "010300010000000a0005010101010305010100020001000100000000000000000000000000000101700100010007";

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
  const Bytes upgraded = upgrade_record(absl::HexStringToBytes(kRecord));
  expect_whole(std::get<Checkpoint>(wire::decode<Record>(upgraded)));
  EXPECT_EQ(upgrade_record(wire::encode(Record(Retain{7}))), wire::encode(Record(Retain{7})));
}

TEST(Upgrade, ASnapshotKeepsWhatIsAroundItsCheckpoint) {
  const auto state = wire::decode<State>(upgrade_snapshot(absl::HexStringToBytes(kSnapshot)));
  EXPECT_EQ(state.book.count, 2);
  ASSERT_EQ(state.catalog.checkpoints.size(), 1);
  expect_whole(state.catalog.oldest());
  EXPECT_EQ(state.catalog.checkpoints[0].current, std::vector{Range()});
  EXPECT_TRUE(state.catalog.is_damaged());
  EXPECT_EQ(state.catalog.stripe(2).receipt.id.value, 2);
  EXPECT_EQ(state.retained_bins, 7);
}

}  // namespace
}  // namespace tidecp::ledger

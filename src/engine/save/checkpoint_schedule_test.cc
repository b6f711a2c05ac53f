#include "engine/save/checkpoint_schedule.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

constexpr uint64_t kMillion = 1'000'000;

// 1,000 units of nonzeros in sealed files of 4 bytes each, and stripes of 10 units of entries at 15
// bytes each. The code doubles both. The last stripe is not published yet.
ledger::State loaded(NodeId nodes, int stripes, uint64_t unit = kMillion) {
  ledger::State state;
  std::vector<NodeId> workers;
  for (NodeId node = 0; node < nodes; ++node) {
    workers.push_back(node);
    state.roster.members[node].voter = true;
  }
  state.work.workers = Shared(workers);
  const auto coded = [&](uint64_t bytes) {
    return fragments::Receipt{
        .k = nodes / 2, .bytes = bytes * unit, .holders = fragments::NodeSet(workers)};
  };
  state.objects.receipts[{1}] = coded(4'000);
  state.catalog.add({.files = {{.identity = {4'000 * unit}, .extent = {.object = {1}}}}}, false);
  while (stripes-- > 0) state.catalog.append({.receipt = coded(150), .entries = 10 * unit});
  state.versions.retained[1].published =
      Shared(ledger::Published{.figures = {.nonzeros = 1000 * unit}});
  state.backlog.pending_entries = 10 * unit;
  return state;
}

bool outruns(const ledger::State& state, uint64_t version_entries) {
  return log_outruns_checkpoints(state, state.latest()->figures.nonzeros, version_entries);
}

TEST(CheckpointSchedule, ABacklogYieldsBeforeTheDisksHoldSixteenBytesANonzero) {
  for (const NodeId nodes : {4, 32}) {
    EXPECT_FALSE(outruns(loaded(nodes, 3), 10 * kMillion));
    EXPECT_TRUE(outruns(loaded(nodes, 4), 10 * kMillion));
  }
}

// A stripe of 150 MB takes 400 on the disks with the file that is sealed from it, where 3,500 are
// left. Three more are to come.
TEST(CheckpointSchedule, ALoadCountsWhatIsAdmittedAheadAndNoDeliveries) {
  const auto outruns_with = [](int stripes, uint64_t ahead) {
    return log_outruns_checkpoints(loaded(32, stripes), 1000.0 * kMillion, 10 * kMillion, ahead);
  };
  EXPECT_FALSE(outruns_with(5, 0));
  EXPECT_TRUE(outruns_with(6, 0));
  EXPECT_TRUE(outruns_with(5, 10 * kMillion));
}

TEST(CheckpointSchedule, TheLogKeepsSomeRoomAndYieldsToNoBoundThatIsOutOfReach) {
  const ledger::State state = loaded(10, 1);
  EXPECT_GT(log_room_bytes(state, 12e9 / 15.5), 0.3e9);
  EXPECT_FALSE(log_room_bytes(state, 12e9 / 30));
}

TEST(CheckpointSchedule, ABinFillsNearlyClosesAndCloses) {
  tensor::CellStore store(3, tensor::Values::kCount);
  auto stage_after = [&, next = uint64_t{0}](uint64_t bin, int rounds, uint64_t open) mutable {
    while (rounds-- > 0) {
      tensor::Entries entries(3);
      for (int i = 0; i < 1000; ++i) entries.append({{0, ++next}, {0, 1}, {0, bin}}, 1);
      store.apply(entries);
    }
    return bin_stage(store, {0, open}, 10'000);
  };
  EXPECT_EQ(stage_after(1, 30, 0), BinStage::kFilling);
  EXPECT_EQ(stage_after(2, 3, 0), BinStage::kFilling);
  EXPECT_EQ(stage_after(2, 7, 0), BinStage::kClosed);
  EXPECT_EQ(stage_after(2, 0, 2), BinStage::kFilling);
  EXPECT_EQ(stage_after(2, 15, 2), BinStage::kClosing);
  EXPECT_EQ(stage_after(3, 3, 2), BinStage::kClosing);
  EXPECT_EQ(stage_after(3, 7, 2), BinStage::kClosed);
}

TEST(CheckpointSchedule, ALoadForeseesAFullWindowOfItsLargestBin) {
  const std::map<Key, int64_t> bins{{{0, 0}, 300}, {{0, 3600}, 100}};
  EXPECT_EQ(foreseen_growth(bins, 8), 6);
  EXPECT_EQ(foreseen_growth(bins, 0), 1);
  EXPECT_EQ(foreseen_growth(bins, 1000), 24);
  EXPECT_EQ(foreseen_growth({}, 8), 1);
}

TEST(CheckpointSchedule, TheLogDoesNotGrowWithTheHistory) {
  const auto after_hours = [](uint64_t hours) {
    ledger::Catalog catalog;
    for (uint64_t hour = 0; hour < hours; ++hour) {
      catalog.checkpoints.push_back({{.receipts = {{.bytes = 500 * kMillion}},
                                      .times = {{0, hour}, {0, hour}},
                                      .cells = 125 * kMillion}});
    }
    return usual_log_bytes(catalog, 9);
  };
  EXPECT_DOUBLE_EQ(after_hours(4), 500e6);
  EXPECT_DOUBLE_EQ(after_hours(8), 1000e6);
  EXPECT_DOUBLE_EQ(after_hours(64), 1000e6);
}

TEST(CheckpointSchedule, ALogThatIsShortForAnyDiskIsLeftAlone) {
  EXPECT_FALSE(outruns(loaded(10, 50, 10'000), 100'000));
}

TEST(CheckpointSchedule, AStreamAndARepairNeverYield) {
  EXPECT_FALSE(outruns(loaded(9, 100), 50 * kMillion));
  ledger::State damaged = loaded(9, 100);
  damaged.catalog.needs_repair = true;
  EXPECT_FALSE(outruns(damaged, 10 * kMillion));
}

}  // namespace
}  // namespace tidecp::engine

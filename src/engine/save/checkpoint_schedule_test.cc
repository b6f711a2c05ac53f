#include "engine/save/checkpoint_schedule.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

constexpr uint64_t kMillion = 1'000'000;

// 1,000 units of nonzeros in checkpoints of 7 coded bytes each, and stripes of 10 units of entries
// at 36 each. The last is not published yet.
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
        .k = nodes, .bytes = bytes * unit, .holders = fragments::NodeSet(workers)};
  };
  state.catalog.add({.receipts = {coded(7'000)}}, false);
  while (stripes-- > 0)
    state.catalog.append({.receipt = coded(360), .entries = static_cast<uint32_t>(10 * unit)});
  state.versions.retained[1].published =
      Shared(ledger::Published{.figures = {.nonzeros = 1000 * unit}});
  state.backlog.pending_entries = 10 * unit;
  return state;
}

bool outruns(const ledger::State& state, uint64_t version_entries) {
  return log_outruns_checkpoints(state, state.latest()->figures.nonzeros, version_entries);
}

TEST(CheckpointSchedule, ABacklogYieldsBeforeTheDisksHoldSixteenBytesANonzero) {
  EXPECT_FALSE(outruns(loaded(9, 15), 10 * kMillion));
  EXPECT_TRUE(outruns(loaded(9, 20), 10 * kMillion));
}

TEST(CheckpointSchedule, ALoadForeseesAFullWindowOfItsLargestBin) {
  const std::map<Key, int64_t> bins{{{0, 0}, 300}, {{0, 3600}, 100}};
  EXPECT_EQ(foreseen_growth(bins, 8), 6);
  EXPECT_EQ(foreseen_growth(bins, 0), 1);
  EXPECT_EQ(foreseen_growth(bins, 1000), 8);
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
  EXPECT_FALSE(outruns(loaded(9, 50, 100'000), kMillion));
}

TEST(CheckpointSchedule, AStreamASmallClusterAndARepairNeverYield) {
  EXPECT_FALSE(outruns(loaded(9, 100), 50 * kMillion));
  EXPECT_FALSE(outruns(loaded(3, 100), 10 * kMillion));
  ledger::State damaged = loaded(9, 100);
  damaged.catalog.needs_repair = true;
  EXPECT_FALSE(outruns(damaged, 10 * kMillion));
}

}  // namespace
}  // namespace tidecp::engine

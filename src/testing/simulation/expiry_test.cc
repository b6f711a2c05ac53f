// Only real traffic expires bins, whether or not the cluster is full.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

constexpr uint64_t kWidth = 20;  // Of a bin, in seconds.
constexpr uint64_t kFirstBin = 1'000'000;
constexpr uint64_t kWindowBins = 2;
constexpr uint64_t kRealCells = 2000;

// The parameter is a seed. Odd ones keep a history.
class UnderPressure : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    Plan plan = calm_plan(3);
    plan.seed = GetParam();
    plan.options.settings.schema = flows::Schema::flows(kWidth);
    plan.options.retain_seconds = kWindowBins * kWidth;
    plan.options.history_seconds = stored_bins() * kWidth;
    plan.options.memory_limit_bytes = 1 << 30;
    plan.options.memory.window_share = 1e-4;  // A node's reserve takes about 150 entries.
    trial_.emplace(plan, false);
    ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 60s, 10ms));
    for (uint64_t bin = 0; bin < 4; ++bin) ASSERT_TRUE(offer(bin, kRealCells));
    ASSERT_TRUE(comes_to_end_at(3));
  }

  void TearDown() override {}  // The clients' record lacks these batches.

  static uint64_t stored_bins() { return kWindowBins + 2 * (GetParam() % 2); }

  bool offer(uint64_t bin, uint64_t cells, uint64_t copies = 1) {
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t row = 0; row < cells * copies; ++row) {
      const uint64_t i = row % cells;
      entries.append({{0, i % 40}, {0, i / 40}, {0, 1}, {0, (kFirstBin + bin) * kWidth}}, 1);
    }
    const auto send = [&](node::Node& node) { node.batches().put("p", sent_++, entries); };
    return !cluster().ask(sent_ % 3, send);
  }

  void set_memory_full(bool is_full) {
    for (const NodeId node : cluster().members()) {
      cluster().machine(node).conditions().memory_bytes = is_full ? 1 << 30 : 0;
    }
  }

  void set_disks_full(bool are_full) {
    const uint64_t free = are_full ? cluster().options().log.reserve_bytes * 7 / 4 : 1ULL << 40;
    for (const NodeId node : cluster().members()) {
      drive(node).conditions().capacity_bytes = drive(node).used_bytes() + free;
    }
  }

  uint64_t last_retained_bin() {
    return state().dropped_before(state().next_version()) / kWidth + stored_bins() - 1;
  }

  bool comes_to_end_at(uint64_t bin, Duration within = 60s) {
    return world().run_until([&] { return last_retained_bin() == kFirstBin + bin; }, within, 10ms);
  }

  uint64_t sent_ = 0;
};

TEST_P(UnderPressure, NothingWithinTheRetainedSpanIsDeleted) {
  sim::Random random(GetParam());
  uint64_t newest = 3;
  for (uint64_t turn = 0; turn < 8; ++turn) {
    const uint64_t pressure = random.below(3);
    set_memory_full(pressure == 1);
    set_disks_full(pressure == 2);
    if (turn == 1) offer(500, 12);
    if (random.chance(0.25)) offer(++newest, kRealCells);
    for (uint64_t bin = 0; bin < 4; ++bin) offer(100 + 4 * turn + bin, 1);
    if (turn == 4) {
      cluster().stop(0);
      cluster().start(0);
    }
    world().run_for(random.between(1s, 50s));
    ASSERT_LE(last_retained_bin(), kFirstBin + newest) << "in turn " << turn;
  }
  set_memory_full(false);
  set_disks_full(false);
  world().run_for(10s);
  ASSERT_TRUE(offer(newest + 6, kRealCells));
  EXPECT_TRUE(comes_to_end_at(newest + 6));
}

TEST_P(UnderPressure, AFullClusterFollowsRealTrafficThatItRefuses) {
  let_expire();
  set_memory_full(true);
  world().run_for(11s);
  ASSERT_FALSE(offer(90, 5, /*copies=*/400));
  ASSERT_FALSE(offer(50, kRealCells));
  EXPECT_TRUE(comes_to_end_at(50, 15s));
}

TEST_P(UnderPressure, TrafficBeyondAGapWaitsForTheClocksThroughRestarts) {
  for (uint64_t bin = 4; bin < 8; ++bin) ASSERT_TRUE(offer(bin, kRealCells));
  const Time newest_arrival = world().now();
  for (uint64_t bin = 500; bin < 510; ++bin) ASSERT_TRUE(offer(bin, 2 * kRealCells));
  ASSERT_TRUE(comes_to_end_at(7, 10s));
  for (const NodeId node : cluster().members()) cluster().stop(node);
  for (const NodeId node : {0, 1, 2}) cluster().start(node);
  const Duration span = std::chrono::seconds(stored_bins() * kWidth);
  world().run_for(newest_arrival + span - 5s - world().now());
  EXPECT_EQ(last_retained_bin(), kFirstBin + 7);
  EXPECT_TRUE(comes_to_end_at(509, 20s));
}

TEST_P(UnderPressure, AFullClusterFilesTheBinsThatWaitAtAGap) {
  for (uint64_t bin = 500; bin < 502; ++bin) ASSERT_TRUE(offer(bin, kRealCells));
  set_memory_full(true);
  const auto has_filed = [&] {
    return state().latest()->figures.window_start->low == (kFirstBin + 500) * kWidth;
  };
  EXPECT_TRUE(world().run_until(has_filed, 25s, 10ms));
  EXPECT_EQ(last_retained_bin(), kFirstBin + 3);
  EXPECT_GE(state().history.parts.cells(), stored_bins() * kRealCells);
}

TEST_P(UnderPressure, AFullClusterFilesItsBinsForAWaitingSenderAndDeletesNone) {
  set_memory_full(true);
  for (int turn = 0; turn < 20; ++turn) {
    world().run_for(11s);
    offer(3 + GetParam() / 2, 10, /*copies=*/200);
    ASSERT_EQ(last_retained_bin(), kFirstBin + 3);
  }
  EXPECT_EQ(state().latest()->figures.window_start->low, (kFirstBin + 4) * kWidth);
  EXPECT_GE(state().history.parts.cells(), stored_bins() * kRealCells);
  set_memory_full(false);
  world().run_for(10s);
  for (uint64_t bin = 4; bin < 8; ++bin) {
    ASSERT_TRUE(offer(bin, kRealCells));
    ASSERT_TRUE(comes_to_end_at(bin));
  }
  EXPECT_EQ(state().history.span.has_value(), stored_bins() > kWindowBins);
}

INSTANTIATE_TEST_SUITE_P(Seed, UnderPressure, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace tidecp::simulation

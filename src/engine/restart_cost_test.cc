#include "engine/restart_cost.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

class RestartCostTest : public testing::Test {
 protected:
  RestartCostTest() {
    cost_.begin_attempt(seen_.now);
    pass(8s);
    cost_.end_recovery(seen_.now);
  }

  void pass(Duration time) {
    seen_.now += time;
    cost_.observe(seen_);
  }

  void take_round(Duration time) {
    ++seen_.rounds;
    pass(time);
  }

  RestartCost::Observation seen_{.now = Time() + 1h};
  RestartCost cost_;
};

TEST_F(RestartCostTest, GrowsWithALoadUntilItsVersion) {
  take_round(10s);
  take_round(10s);
  EXPECT_EQ(cost_.unpublished_work(), 28s);
  ++seen_.latest_version;
  pass(1s);
  EXPECT_EQ(cost_.unpublished_work(), 0s);
  EXPECT_EQ(cost_.recovery_time(), 8s);
}

TEST_F(RestartCostTest, DoesNotGrowWhileARoundIsHeldUp) {
  ++seen_.latest_version;
  take_round(1s);
  pass(50s);
  EXPECT_EQ(cost_.unpublished_work(), 0s);
}

TEST_F(RestartCostTest, OfAStuckLoadIsNothingUnlessItAwaitsARefresh) {
  take_round(10s);
  seen_.is_refreshing = true;
  pass(5min);
  EXPECT_EQ(cost_.unpublished_work(), 18s);
  seen_.is_refreshing = false;
  pass(1s);
  EXPECT_EQ(cost_.unpublished_work(), 0s);
}

}  // namespace
}  // namespace tidecp::engine

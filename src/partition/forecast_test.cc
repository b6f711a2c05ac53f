#include "partition/forecast.h"

#include <gtest/gtest.h>

namespace tidecp::partition {
namespace {

TEST(Forecast, BurstsThatAreEverywhereAreNotWorthCutting) {
  Forecast forecast{1'500'000, 0, {{1, 2000}, {1, 2000}}};
  for (uint32_t burst = 0; burst < 8000; ++burst) {
    forecast.heavy.push_back({2 + burst, burst % 10 == 0 ? 150U : 75U});
  }
  EXPECT_EQ(worth_cutting(forecast, 1000).slices, (std::vector<HeavySlice>{{1, 4000}}));
  forecast.heavy.resize(3);
  EXPECT_EQ(worth_cutting(forecast, 1000).slices, (std::vector<HeavySlice>{{2, 150}, {1, 4000}}));
}

TEST(SliceCounter, FindsASourceThatTakesItsTurnInALongLog) {
  SliceCounter counter(1'000'000, 1, 8);
  for (uint64_t batch = 0; batch < 1000; ++batch) {
    std::vector<Key> sources(1000);
    for (uint64_t i = 0; i < sources.size(); ++i) sources[i].low = i % 5 == 1 ? 0 : batch << 20 | i;
    counter.add(sources);
  }
  const std::vector<HeavySlice> heavy = std::move(counter).heavy();
  ASSERT_EQ(heavy.size(), 1);
  EXPECT_EQ(heavy[0].slice, row_position(0, Key()) >> 32);
  EXPECT_NEAR(heavy[0].entries, 200'000, 20'000);
}

}  // namespace
}  // namespace tidecp::partition

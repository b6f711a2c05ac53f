#include "partition/evenness.h"

#include <gtest/gtest.h>

#include <random>

namespace tidecp::partition {
namespace {

TEST(Evenness, AnImbalanceThatWandersIsSeenAndRoundsWeighByTheirEntries) {
  Evenness evenness;
  evenness.add_round(std::vector<uint64_t>{75, 25});
  evenness.add_round(std::vector<uint64_t>{25, 75});
  evenness.add_round(std::vector<uint64_t>{400, 400});
  evenness.add_round(std::vector<uint64_t>{0, 0});
  EXPECT_DOUBLE_EQ(mean_of(evenness.measured), 1.1);
  EXPECT_EQ(quantile_of(evenness.measured, 0.8), 1.0);
  EXPECT_EQ(quantile_of(evenness.measured, 0.99), 1.5);
  EXPECT_EQ(quantile_of({}, 0.99), 0);
}

TEST(Evenness, ChanceIsWhatRandomDealsComeTo) {
  std::mt19937_64 random(1);
  for (const size_t workers : {1, 2, 9, 64, 1000}) {
    Evenness evenness;
    for (int round = 0; round < 100; ++round) {
      std::vector<uint64_t> dealt(workers);
      for (size_t i = 0; i < 100 * workers; ++i) ++dealt[random() % workers];
      evenness.add_round(dealt);
    }
    EXPECT_NEAR(mean_of(evenness.by_chance), mean_of(evenness.measured), 0.02) << workers;
  }
}

}  // namespace
}  // namespace tidecp::partition

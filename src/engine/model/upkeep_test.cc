#include "engine/model/upkeep.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

// A million cells of energy 1, and one component.
cp::Summary summary_with(double component_energy) {
  cp::Summary summary = cp::empty_model({.modes = 3, .rank = 1}).summary;
  summary.energy = summary.nonzeros = 1'000'000;
  summary.ids = {1};
  summary.grams = {{component_energy}, {1}, {1}};
  return summary;
}

Upkeep after(double entries) {
  Upkeep upkeep;
  upkeep.note_start();
  upkeep.note_entries(Time() + 1h, entries);
  return upkeep;
}

TEST(UpkeepTest, ASmallBatchWaitsForMoreOrForTenMinutes) {
  const cp::Summary summary = summary_with(500'000);
  EXPECT_FALSE(after(100).is_paid(Time() + 1h + 9min, summary));
  EXPECT_TRUE(after(100).is_paid(Time() + 1h + 11min, summary));
  EXPECT_TRUE(after(6000).is_paid(Time() + 1h, summary));
}

TEST(UpkeepTest, ABatchThatMayOutweighAComponentPays) {
  EXPECT_TRUE(after(100).is_paid(Time() + 1h, summary_with(150)));
  cp::Summary with_large_counts = summary_with(2000);
  EXPECT_FALSE(after(100).is_paid(Time() + 1h, with_large_counts));
  with_large_counts.accounts.now.changed = 1500;
  EXPECT_TRUE(after(100).is_paid(Time() + 1h, with_large_counts));
}

TEST(UpkeepTest, ANewAttemptOwesIt) { EXPECT_TRUE(Upkeep().is_paid(Time(), summary_with(2000))); }

}  // namespace
}  // namespace tidecp::engine

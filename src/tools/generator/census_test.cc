#include "tools/generator/census.h"

#include <gtest/gtest.h>

#include "tools/generator/planted_fit.h"

namespace tidecp::generator {
namespace {

TEST(StandardStream, MeetsEachClause) {
  for (const uint64_t seed : {1, 2, 3}) {
    const Stream stream({.seed = seed, .entries = 1'200'000, .batch_entries = 500});
    const Census census = take_census(stream);
    EXPECT_EQ(census.nonzeros, stream.cells_before(stream.batches()));
    EXPECT_GE(census.hosts, stream.spec().entries / 20);  // A million at 20 million entries.
    EXPECT_GT(census.ipv6_share, 0.05);
    EXPECT_GE(census.heavy_share, 0.05);
    EXPECT_NEAR(census.least_new_share, 0.15, 0.01);
    EXPECT_NEAR(census.most_new_share, 0.15, 0.01);
    EXPECT_NEAR(census.repeat_share, 0.35, 0.1);
    EXPECT_NEAR(census.late_share, 0.01, 0.001);
    EXPECT_LT(census.adjacent_share, 0.05);
    EXPECT_LT(census.same_port_share, 0.3);
    EXPECT_NEAR(census.mixing, 1, 0.05);
  }
}

TEST(Census, SeesWhatIsKindInTheClassicStream) {
  const Census census = take_census(Stream(
      {.entries = 600'000, .batch_entries = 500, .hours = 4, .scenario = Scenario::kClassic}));
  EXPECT_GT(census.adjacent_share, 0.05);
  EXPECT_GT(census.same_port_share, 0.7);
  EXPECT_LT(census.mixing, 0.9);
}

TEST(Scenarios, HaveWhatTheyAreNamedFor) {
  const auto census = [](Scenario scenario) {
    return take_census(Stream({.entries = 480'000, .batch_entries = 500, .scenario = scenario}));
  };
  EXPECT_GT(census(Scenario::kHotDestination).hot_share, 0.5);
  EXPECT_GT(census(Scenario::kSpoofedFlood).hosts, 240'000);
  EXPECT_GT(census(Scenario::kDeepBackfill).late_share, 0.2);
}

TEST(PlantedFit, IsMeaningfulInEveryScenarioAndWithinHours) {
  for (const char* name : {"classic", "steady", "many-campaigns", "shifting-heavy-hosts",
                           "backfill", "one-off-flood"}) {
    const Stream stream(
        {.entries = 240'000, .batch_entries = 1000, .scenario = scenario_named(name)});
    for (const uint64_t batches : {1, 5, 15, 25, 135, 240}) {
      const double fit = planted_fit(stream, batches);
      EXPECT_GT(fit, 0.25) << name << " after " << batches;
      EXPECT_LT(fit, 0.8) << name << " after " << batches;
    }
  }
}

TEST(PlantedFit, IsMeaningfulFromTheStartOfAHugeStream) {
  const Stream stream({.entries = 46'000'000'000, .scenario = Scenario::kClassic});
  EXPECT_GE(stream.cells_before(stream.batches()), 30'000'000'000);
  EXPECT_NEAR(planted_fit(stream, 1), 0.55, 0.1);
  EXPECT_NEAR(planted_fit(stream, 50), 0.55, 0.1);
}

}  // namespace
}  // namespace tidecp::generator

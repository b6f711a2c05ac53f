#include "tools/bench/plan.h"

#include <gtest/gtest.h>

#include "tools/generator/stream.h"

namespace tidecp::bench {
namespace {

TEST(SteadyState, TimesAWholeHourAcrossTheFirstExpiry) {
  for (const char* name : {"standard", "spoofed-flood", "five-minute-bins"}) {
    for (const uint64_t nonzeros : {uint64_t{50'000'000}, uint64_t{30'000'000'000}}) {
      SCOPED_TRACE(fmt::format("{} {}", name, nonzeros));
      const Plan plan = completed(steady_state(
          {.spec = {.scenario = generator::scenario_named(name)}, .retain_hours = 8}, nonzeros, 1));
      const generator::Stream stream(plan.spec);
      const uint64_t end = plan.preload + plan.timed_entries;
      EXPECT_EQ(plan.timed_entries * plan.spec.hours, plan.spec.entries);
      EXPECT_EQ(oldest_kept(plan, plan.preload), 0);
      EXPECT_GT(oldest_kept(plan, end), 0);
      EXPECT_NEAR(stream.cells_before(stream.batch_at(end), {.first = oldest_kept(plan, end)}),
                  nonzeros, 0.03 * nonzeros);
    }
  }
}

TEST(SteadyState, PutsAShortLoadAroundTheHoursEnd) {
  const Plan plan =
      steady_state({.from = 1'000'000, .rate = 1'500'000, .seconds = 1200, .retain_hours = 8},
                   30'000'000'000, 0);
  EXPECT_EQ(plan.from + plan.preload + 900'000'000, generator::first_entry_of(plan.spec, 8));
  EXPECT_THROW(steady_state({.from = 900'000'000, .retain_hours = 8}, 50'000'000, 1), Error);
  EXPECT_THROW(steady_state({.retain_hours = 0}, 50'000'000, 1), Error);
}

}  // namespace
}  // namespace tidecp::bench

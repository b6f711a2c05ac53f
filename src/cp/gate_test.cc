#include "cp/gate.h"

#include <gtest/gtest.h>

namespace tidecp::cp {
namespace {

// A fit of 0.5 on an energy of 1,000, so the allowance is about 7.
Summary just_swept() {
  Summary summary = empty_model({.modes = 3, .rank = 1}).summary;
  summary.grams = {{750}, {1}, {1}};
  summary.energy = 1000;
  summary.inner = 750;
  summary.accounts.sweep_after = 50;
  return summary;
}

Need after(Accounts::Totals totals, double owed = 0) {
  Summary summary = just_swept();
  summary.accounts.now = totals;
  summary.accounts.owed = owed;
  return need(summary);
}

TEST(Gate, ARefitThatGainsTheWholeAllowanceKeepsThePromise) {
  for (double published = 0.01; published < 1; published += 0.01) {
    const double residual = (1 - published) * (1 - published);
    EXPECT_GE(published, 0.98 * fit(residual - allowance(published, 1), 1)) << published;
  }
}

TEST(Gate, AsksForARefreshWellBeforeItCloses) {
  EXPECT_NEAR(allowance(just_swept()), 7, 0.1);
  EXPECT_EQ(after({.unexplained = 2, .unfamiliar = 2}), Need::kNothing);
  EXPECT_EQ(after({.unexplained = 3, .unfamiliar = 3}), Need::kRefreshSoon);
  EXPECT_EQ(after({.unexplained = 8, .unfamiliar = 8}), Need::kRefreshNow);
}

TEST(Gate, FamiliarEnergyAsksForARefreshButDoesNotCloseIt) {
  EXPECT_EQ(after({.unexplained = 20, .unfamiliar = 4}), Need::kRefreshSoon);
}

TEST(Gate, InALargeMatureTensorOnlyUnfamiliarEnergyAsksForARefresh) {
  Summary summary = just_swept();
  summary.nonzeros = 10'000'000;
  summary.accounts.now = {.unexplained = 15, .unfamiliar = 3};
  EXPECT_EQ(need(summary), Need::kRefreshSoon);
  summary.usual_bin = {1};
  EXPECT_EQ(need(summary), Need::kNothing);
  summary.accounts.now.unfamiliar = 4;
  EXPECT_EQ(need(summary), Need::kRefreshSoon);
}

TEST(Gate, UsualTrafficLeavesTimeForALongRefreshButACampaignOnTopOfItDoesNot) {
  Summary summary = just_swept();
  summary.nonzeros = 10'000'000;
  summary.usual_bin = {1};
  summary.accounts.sweep_after = 60;
  summary.accounts.now = {.unexplained = 50, .unfamiliar = 10, .changed = 80};
  EXPECT_EQ(need(summary), Need::kRefreshSoon);
  // The usual traffic's noise is 20, of which a fifth counts. The campaign is just over the room.
  summary.accounts.now = {.unexplained = 50 + 7.6, .unfamiliar = 4 + 7.6, .changed = 80 + 7.6};
  EXPECT_EQ(need(summary), Need::kRefreshNow);
}

TEST(Gate, WhatIsOwedTakesUpRoom) {
  EXPECT_EQ(after({.unexplained = 5, .unfamiliar = 5}, 2.5), Need::kRefreshNow);
  EXPECT_EQ(after({.unexplained = 8, .unfamiliar = 8}, -2.5), Need::kRefreshSoon);
}

TEST(Gate, EvenExplainedGrowthCallsForASweep) {
  EXPECT_EQ(after({.changed = 40}), Need::kNothing);
  EXPECT_EQ(after({.changed = 60}), Need::kRefreshSoon);
  EXPECT_EQ(after({.changed = 110}), Need::kRefreshNow);
}

TEST(Gate, AnUncertainFitCallsForASweep) {
  // Here a drift of 0.5 moves the fit by 0.001.
  EXPECT_EQ(after({.drift = 0.5}), Need::kNothing);
  EXPECT_EQ(after({.drift = 1.25}), Need::kRefreshSoon);
  EXPECT_EQ(after({.drift = 1.75}), Need::kRefreshNow);
}

}  // namespace
}  // namespace tidecp::cp

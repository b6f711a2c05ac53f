#include "cp/gate.h"

#include <gtest/gtest.h>

#include <cmath>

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
  EXPECT_EQ(after({.changed = 1.5}), Need::kNothing);
  EXPECT_EQ(after({.changed = 2}), Need::kRefreshSoon);
  EXPECT_EQ(after({.changed = 4}), Need::kRefreshNow);
}

TEST(Gate, UsualTrafficGetsNoCreditInATensorOfAnySize) {
  Summary summary = just_swept();
  summary.nonzeros = 10'000'000;
  summary.usual_bin = {1};
  summary.accounts.now = {.unexplained = 0, .unfamiliar = 0, .changed = 4};
  EXPECT_EQ(need(summary), Need::kRefreshNow);
}

TEST(Gate, HarmThatRoundsDoCounts) {
  EXPECT_EQ(after({.unexplained = 8, .changed = 1}), Need::kRefreshNow);
}

TEST(Gate, WhatIsOwedTakesUpRoomAndNothingAddsToIt) {
  EXPECT_EQ(after({.changed = 2.5}, 2.5), Need::kRefreshNow);
  EXPECT_EQ(after({.changed = 4}, -2.5), Need::kRefreshNow);
}

TEST(Gate, EvenGrowthThatProbesClearedCallsForASweep) {
  for (const auto [changed, expected] :
       {std::pair(40, Need::kNothing), {60, Need::kRefreshSoon}, {110, Need::kRefreshNow}}) {
    Summary summary = just_swept();
    summary.accounts.checked.changed = summary.accounts.now.changed = changed;
    EXPECT_EQ(need(summary), expected);
  }
}

TEST(Gate, ANegativeHugeOrUnknownFigureClosesItUntilTheBooksAreReopened) {
  Summary negative = just_swept();
  negative.exact = false;
  negative.inner = 876;
  EXPECT_EQ(need(negative), Need::kRefreshNow);

  for (const double total : {1e19, std::nan("")}) {
    Summary summary = just_swept();
    Accounts& accounts = summary.accounts;
    accounts.swept = accounts.checked = accounts.now = {.unexplained = total, .changed = total};
    EXPECT_EQ(need(summary), Need::kRefreshNow);
    reopen_books(summary);
    EXPECT_EQ(need(summary), Need::kNothing);
    accounts.now.changed += 4;
    EXPECT_EQ(need(summary), Need::kRefreshNow);
  }
}

TEST(Gate, AColumnThatRoundsHaveAllButZeroedClosesIt) {
  Summary summary = empty_model({.modes = 3, .rank = 2}).summary;
  summary.grams.assign(3, {9, 0, 0, 1});
  summary.ids = {1, 2};
  summary.accounts.swept.doubts = Accounts::kSearched;
  summary.energy = 1000;
  summary.nonzeros = 100;
  summary.inner = 730;
  summary.exact = false;
  EXPECT_EQ(need(summary), Need::kNothing);
  summary.grams[1][3] = 1e-6;
  EXPECT_EQ(need(summary), Need::kRefreshNow);
  summary.grams.assign(3, {9, 0, 0, 1e-7});
  EXPECT_EQ(need(summary), Need::kRefreshNow);
}

TEST(Gate, AnUncertainFitCallsForASweep) {
  // Here a drift of 0.5 moves the fit by 0.001.
  EXPECT_EQ(after({.drift = 0.5}), Need::kNothing);
  EXPECT_EQ(after({.drift = 1.25}), Need::kRefreshSoon);
  EXPECT_EQ(after({.drift = 1.75}), Need::kRefreshNow);
}

}  // namespace
}  // namespace tidecp::cp

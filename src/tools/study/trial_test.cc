#include "tools/study/trial.h"

#include <gtest/gtest.h>

namespace tidecp::study {
namespace {

using generator::Scenario;
using tensor::Values;

struct Case {
  Scenario scenario;
  int rank;
  Values values;
  size_t members;
  double effort;  // With none, the tensor is treated as a large one.
};

void expect_the_promise(const Input& input, const Setup& setup, cp::VerifyEffort effort) {
  const Outcome outcome = run_trial(input, setup, 3, effort);
  ASSERT_FALSE(outcome.fits.empty());
  EXPECT_GE(quantile(outcome.ratios, 0), cp::kPromisedRatio);
  EXPECT_LE(quantile(outcome.fit_errors, 1), 0.005);
}

class Promise : public testing::TestWithParam<Case> {};

TEST_P(Promise, HoldsOnAShortStream) {
  const Case& given = GetParam();
  expect_the_promise(
      Input::generated(
          {.seed = 7, .entries = 30'000, .batch_entries = 500, .scenario = given.scenario}),
      {.settings = {.rank = given.rank, .effort = given.effort},
       .values = given.values,
       .members = given.members},
      {.random_starts = 2, .most_sweeps = 60, .contests = 6});
}

INSTANTIATE_TEST_SUITE_P(Streams, Promise,
                         testing::Values(Case{Scenario::kClassic, 32, Values::kLog1p, 3, 0},
                                         Case{Scenario::kSteady, 8, Values::kCount, 1, 1},
                                         Case{Scenario::kManyCampaigns, 8, Values::kLog1p, 1, 0},
                                         Case{Scenario::kShiftingHeavyHosts, 16, Values::kBinary, 1,
                                              0},
                                         Case{Scenario::kBackfill, 8, Values::kLog1p, 2, 0.3},
                                         Case{Scenario::kOneOffFlood, 16, Values::kLog1p, 1, 0}));

// Too many cells to gather on the root, so every step of a refresh and of verify is spread out.
TEST(Shards, HoldsThePromiseOnATensorThatStaysSpread) {
  const Input input = Input::generated(
      {.entries = 1'600'000, .batch_entries = 800'000, .scenario = Scenario::kClassic});
  expect_the_promise(input, {.settings = {.rank = 8}, .members = 3},
                     {.random_starts = 0, .most_sweeps = 3, .contests = 3});
}

// Small batches, spare rank and slow refreshes are where a round's estimate drifts most.
TEST(ReportedFit, IsCloseInEveryVersion) {
  const generator::Spec spec{.seed = 3,
                             .entries = 180'000,
                             .batch_entries = 400,
                             .scenario = generator::scenario_named("backfill")};
  const study::Setup setup{
      .settings = {.rank = 48, .effort = 0}, .lag_rounds = 100, .measure_all = true};
  const Outcome outcome = run_trial(Input::generated(spec), setup, 0, {});
  EXPECT_GT(outcome.fit_errors.size(), 100);
  EXPECT_LT(quantile(outcome.fit_errors, 1), 0.004);
}

}  // namespace
}  // namespace tidecp::study

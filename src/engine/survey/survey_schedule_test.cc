#include "engine/survey/survey_schedule.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

using findings::Depth;

TEST(SurveySchedule, LooksForBeaconsOnceABinAndReadsALargeTensorSeldom) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1'000'000'000};
  std::map<std::optional<Depth>, int> started;
  int quick = 0;
  for (uint64_t second = 0; second < 2100; ++second, now.now += 1s) {
    schedule.note_round(2'000'000, {0, second / 100});
    const SurveyStart start = schedule.take_start(now);
    ++started[start.deep];
    quick += start.quick;
  }
  EXPECT_EQ(started[Depth::kFull], 1);
  EXPECT_EQ(started[Depth::kBeacons], 19);  // The full one came with a bin too.
  EXPECT_NEAR(quick, 1050, 2);
}

TEST(SurveySchedule, RestsLongerAmongAThousandWorkers) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1'000'000'000, .workers = 1000};
  int full = 0;
  int all = 0;
  for (int second = 0; second <= 1000; ++second, now.now += 1s) {
    schedule.note_round(1'500'000, {});
    const SurveyStart start = schedule.take_start(now);
    full += start.deep == Depth::kFull;
    all += start.any();
  }
  EXPECT_EQ(full, 1);
  EXPECT_LE(all, 120);
}

TEST(SurveySchedule, SurveysAgainOnlyAfterAChangeOrANewRule) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1000};
  const auto later = [&] {
    now.now += 5s;
    return schedule.take_start(now);
  };
  const SurveyStart full{.deep = Depth::kFull};
  EXPECT_EQ(later(), SurveyStart());
  EXPECT_EQ(later(), full);
  EXPECT_EQ(later(), SurveyStart{.quick = true});
  EXPECT_EQ(later(), SurveyStart());
  ++now.stamp;
  EXPECT_EQ(later(), full);
  schedule.note_change();
  EXPECT_EQ(later(), full);
}

TEST(SurveySchedule, TakesTheSuspectsThatAreLeftAtOnceAndRestsLongerWithManyFindings) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.surveys = {.has_suspects_left = true, .listed = 100'000}};
  EXPECT_TRUE(schedule.take_start(now).quick);
  EXPECT_TRUE(schedule.take_start(now).quick);
  now.now += 19s;
  EXPECT_NE(schedule.take_start(now).deep, Depth::kFull);
  now.now += 1s;
  EXPECT_EQ(schedule.take_start(now).deep, Depth::kFull);
}

TEST(SurveySchedule, GoesOnWithQuickSurveysBesideALongDeepOne) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1000};
  const auto later = [&] {
    now.now += 2s;
    schedule.note_round(1, {});
    return schedule.take_start(now);
  };
  later();
  ASSERT_EQ(later().deep, Depth::kFull);
  now.surveys.deep = SurveyState::Deep::kRunning;
  for (int seconds = 2; seconds < 60; seconds += 2) {
    EXPECT_EQ(later(), SurveyStart{.quick = true}) << seconds;
  }
  now.surveys = {.quick_running = true, .deep = SurveyState::Deep::kDone};
  EXPECT_EQ(later(), SurveyStart());
  now.surveys.quick_running = false;
  EXPECT_EQ(schedule.take_start(now), SurveyStart{.quick = true});
}

}  // namespace
}  // namespace tidecp::engine

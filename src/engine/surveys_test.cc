#include "engine/surveys.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

TEST(SurveySchedule, ReadsALargeTensorOnceABinAndItsChangesOften) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1'000'000'000};
  EXPECT_EQ(schedule.take_start(now), SurveyKind::kFull);
  now.now += 1h;
  EXPECT_EQ(schedule.take_start(now), std::nullopt);

  std::map<std::optional<SurveyKind>, int> started;
  for (uint64_t second = 0; second < 400; ++second, now.now += 1s) {
    schedule.note_round(2'000'000, {0, second / 100});
    ++started[schedule.take_start(now)];
  }
  EXPECT_EQ(started[SurveyKind::kFull], 4);
  EXPECT_EQ(started[SurveyKind::kQuick], 196);
}

TEST(SurveySchedule, SurveysAgainAfterAFailureOrANewRule) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1000};
  schedule.take_start(now);
  now.now += 5s;
  ++now.rules_stamp;
  EXPECT_EQ(schedule.take_start(now), SurveyKind::kFull);
  now.now += 5s;
  schedule.note_failure();
  EXPECT_EQ(schedule.take_start(now), SurveyKind::kFull);
}

}  // namespace
}  // namespace tidecp::engine

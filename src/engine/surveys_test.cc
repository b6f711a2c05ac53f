#include "engine/surveys.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

using findings::Depth;

TEST(SurveySchedule, LooksForBeaconsOnceABinAndReadsALargeTensorSeldom) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1'000'000'000};
  std::map<std::optional<Depth>, int> started;
  for (uint64_t second = 0; second < 2100; ++second, now.now += 1s) {
    schedule.note_round(2'000'000, {0, second / 100});
    ++started[schedule.take_start(now)];
  }
  EXPECT_EQ(started[Depth::kFull], 1);
  EXPECT_EQ(started[Depth::kBeacons], 19);  // The full one came with a bin too.
  EXPECT_NEAR(started[Depth::kQuick], 1030, 10);
}

TEST(SurveySchedule, SurveysAgainOnlyAfterAChangeOrANewRule) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1000};
  const auto later = [&] {
    now.now += 5s;
    return schedule.take_start(now);
  };
  EXPECT_EQ(later(), std::nullopt);
  EXPECT_EQ(later(), Depth::kFull);
  EXPECT_EQ(later(), std::nullopt);
  ++now.stamp;
  EXPECT_EQ(later(), Depth::kFull);
  schedule.note_change();
  EXPECT_EQ(later(), Depth::kFull);
}

}  // namespace
}  // namespace tidecp::engine

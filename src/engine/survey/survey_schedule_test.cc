#include "engine/survey/survey_schedule.h"

#include <gtest/gtest.h>

#include <set>

namespace tidecp::engine {
namespace {

TEST(SurveySchedule, LooksForBeaconsOnceABinAndReadsALargeTensorSeldom) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1'000'000'000};
  std::map<std::optional<SurveyDepth>, int> started;
  int quick = 0;
  for (uint64_t second = 0; second < 2100; ++second, now.now += 1s) {
    schedule.note_round(2'000'000, {0, second / 100});
    const SurveyStart start = schedule.take_start(now);
    ++started[start.deep];
    quick += start.quick;
  }
  EXPECT_EQ(started[SurveyDepth::kFull], 1);
  EXPECT_EQ(started[SurveyDepth::kBeacons], 19);  // The full one came with a bin too.
  EXPECT_NEAR(quick, 1050, 2);
}

TEST(SurveySchedule, CountsEachHourOfAFastStreamOnce) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 600'000'000, .workers = 9};
  std::vector<uint64_t> hours;
  for (uint64_t second = 80; second < 300; ++second, now.now += 1s) {
    schedule.note_round(5'000'000, {0, second / 10});
    now.surveys.window_start = {0, second / 10 - 7};
    if (schedule.take_start(now).deep == SurveyDepth::kFull) hours.push_back(second / 10);
  }
  EXPECT_EQ(hours, (std::vector<uint64_t>{15, 22, 29}));
}

TEST(SurveySchedule, CountsAgainAsSoonAsAnHourHasExpired) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 400'000'000};
  std::set<uint64_t> seconds;
  for (uint64_t second = 0; second < 4UL * 3600; ++second, now.now += 1s) {
    schedule.note_round(5000, {0, 124 + second / 3600});
    now.surveys.window_start = {0, 100 + second / 3600};
    if (schedule.take_start(now).deep == SurveyDepth::kFull) seconds.insert(second);
  }
  for (const uint64_t expiry : {3600, 7200, 10'800}) EXPECT_TRUE(seconds.contains(expiry));
  EXPECT_LE(seconds.size(), 19);
}

TEST(SurveySchedule, TakesTheFirstPauseAtOnceButNotEachOfAFeedThatHasMany) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 300'000'000};
  std::vector<int> ticks;
  for (int tick = 0; tick < 6000; ++tick, now.now += 100ms) {
    if (tick % 30 == 0) schedule.note_round(1'000'000, {});
    now.quiet = tick % 30 * 100ms;
    if (schedule.take_start(now).deep != SurveyDepth::kFull) continue;
    ticks.push_back(tick);
    now.surveys.full_time += 2s;
  }
  EXPECT_EQ(ticks.at(0), 2);
  EXPECT_LE(ticks.size(), 9);
}

TEST(SurveySchedule, APauseWaitsForAnExpiryThatIsUnderWay) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 300'000'000, .quiet = 1s, .expiring = true};
  for (int second = 0; second < 20; ++second, now.now += 1s)
    EXPECT_NE(schedule.take_start(now).deep, SurveyDepth::kFull);
  now.expiring = false;
  EXPECT_EQ(schedule.take_start(now).deep, SurveyDepth::kFull);
}

TEST(SurveySchedule, ASurveyThatGivesUpDoesNotPutOffTheNext) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 300'000'000};
  std::vector<std::pair<int, bool>> full;
  for (int second = 0; second < 700; ++second, now.now += 1s) {
    schedule.note_round(1'000'000, {});
    now.quiet = second == 500 ? 1s : 0s;
    const SurveyStart start = schedule.take_start(now);
    if (start.deep == SurveyDepth::kFull) full.emplace_back(second, start.is_for_pause);
    now.surveys.given_up += start.is_for_pause;
  }
  EXPECT_EQ(full, (std::vector<std::pair<int, bool>>{{500, true}, {600, false}}));
}

// The seconds at which full surveys start in an hour of a feed, whose rest is ten minutes.
std::vector<int> full_surveys(bool loading, int seconds_per_attempt) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{
      .surveys = {.has_published = true}, .nonzeros = 300'000'000, .loading = loading};
  std::vector<int> seconds;
  for (int second = 0; second < 3600; ++second, now.now += 1s, now.surveys.since_full += 1s) {
    if (second % seconds_per_attempt == 0) schedule = {};
    schedule.note_round(1'000'000, {});
    const SurveyStart start = schedule.take_start(now);
    if (start.deep != SurveyDepth::kFull) continue;
    EXPECT_FALSE(start.is_for_pause);
    seconds.push_back(second);
    now.surveys.since_full = {};
  }
  return seconds;
}

TEST(SurveySchedule, AFeedThatStaysABacklogIsSurveyed) {
  EXPECT_EQ(full_surveys(true, 3600), (std::vector{900, 1800, 2700}));
}

TEST(SurveySchedule, ALoadHasOneDeepSurveyAfterItsLastRefreshThoughAFeedFollows) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.surveys = {.has_published = true}, .workers = 48};
  std::vector<std::pair<int, SurveyStart>> deep;
  for (int second = 0; second < 1700; ++second, now.now += 1s, now.surveys.since_full += 1s) {
    now.loading = second < 1000;
    now.awaits_refresh = second < 1500;
    now.nonzeros = 30'000'000UL * std::min(second, 1000);
    now.quiet = now.awaits_refresh && !now.loading ? 1s * (second - 999) : 0s;
    if (now.quiet == 0s) schedule.note_round(1'500'000, {});
    const SurveyStart start = schedule.take_start(now);
    if (start.deep) deep.emplace_back(second, start);
    if (start.deep == SurveyDepth::kFull) now.surveys.since_full = {};
  }
  EXPECT_EQ(deep, (std::vector{std::pair(1500, SurveyStart{.deep = SurveyDepth::kFull})}));
}

TEST(SurveySchedule, FrequentAttemptsDoNotPutOffAFullSurveyForEver) {
  EXPECT_EQ(full_surveys(false, 400), (std::vector{900, 1800, 2700}));
}

TEST(SurveySchedule, RestsLongerAmongAThousandWorkers) {
  SurveySchedule schedule;
  SurveySchedule::Situation now{.nonzeros = 1'000'000'000, .workers = 1000};
  int full = 0;
  int all = 0;
  for (int second = 0; second <= 1000; ++second, now.now += 1s) {
    schedule.note_round(1'500'000, {});
    const SurveyStart start = schedule.take_start(now);
    full += start.deep == SurveyDepth::kFull;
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
  const SurveyStart full{.deep = SurveyDepth::kFull};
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
  EXPECT_NE(schedule.take_start(now).deep, SurveyDepth::kFull);
  now.now += 1s;
  EXPECT_EQ(schedule.take_start(now).deep, SurveyDepth::kFull);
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
  ASSERT_EQ(later().deep, SurveyDepth::kFull);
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

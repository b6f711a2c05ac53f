#include "engine/patterns/pattern_schedule.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

// The seconds at which searches of a second each begin in an hour, with a batch every so often.
std::vector<int> starts_of(int seconds_apart, int last_batch = 3600) {
  PatternSchedule schedule;
  std::vector<int> starts;
  for (int second = 0, batch = 0; second < 3600; ++second) {
    if (second % seconds_apart == 0 && second <= last_batch) {
      schedule.note_round(100);
      batch = second;
    }
    if (!schedule.take_start({Time() + 1s * second, 100'000'000, 1s * (second - batch)})) continue;
    starts.push_back(second);
    schedule.note_end(1s, {});
  }
  return starts;
}

TEST(PatternSchedule, ASteadyFeedIsSearchedWithinFiveMinutesAndNotMuchMoreOften) {
  for (const int seconds_apart : {1, 6, 30}) {
    const std::vector<int> starts = starts_of(seconds_apart);
    EXPECT_LT(starts.size(), 30);
    for (size_t i = 1; i < starts.size(); ++i) EXPECT_LT(starts[i] - starts[i - 1], 270);
    EXPECT_GT(starts.back(), 3300);
  }
}

TEST(PatternSchedule, AFeedThatEndsIsSearchedAtOnceAndThenNoMore) {
  EXPECT_EQ(starts_of(1, 100), std::vector{101});
}

TEST(PatternSchedule, LateRowsThatWerePutOffGetASearchOfTheirOwn) {
  PatternSchedule schedule;
  std::vector<int> starts;
  for (int second = 0; second < 3600; ++second) {
    const Time now = Time() + 1s * second;
    if (second == 50) schedule.note_round(100);
    if (!schedule.take_start({now, 100'000'000, 60s})) continue;
    starts.push_back(second);
    const bool has_time = schedule.may_read_again(now);
    schedule.note_end(10s, {.has_read_again = has_time, .lacks_late_rows = !has_time});
  }
  EXPECT_EQ(starts, (std::vector{2, 50, 212}));
}

TEST(PatternSchedule, ALargeLoadIsSearchedLessOften) {
  for (const auto [nonzeros, minutes] : {std::pair(3'000'000'000UL, 15), {30'000'000'000, 21}}) {
    PatternSchedule schedule;
    PatternSchedule::Situation now{.nonzeros = nonzeros, .loading = true, .workers = 48};
    while (!schedule.take_start(now)) now.now += 1min;
    EXPECT_EQ(now.now, Time() + minutes * 1min);
  }
}

TEST(PatternSchedule, ALargeTensorWaitsForARefreshButNotForEver) {
  for (const auto [nonzeros, minutes] : {std::pair(1'000'000, 1), {100'000'000, 30}}) {
    PatternSchedule schedule;
    PatternSchedule::Situation now{
        .nonzeros = uint64_t(nonzeros), .quiet = 1min, .awaits_refresh = true};
    while (!schedule.take_start(now)) now.now += 1min;
    EXPECT_EQ(now.now, Time() + minutes * 1min);
  }
}

TEST(PatternSchedule, AFewEntriesWaitForALongPause) { EXPECT_EQ(starts_of(1, 5), std::vector{50}); }

}  // namespace
}  // namespace tidecp::engine

#include "engine/model/flush_schedule.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

constexpr FlushSchedule::Facts kWaiting{.waiting = true, .caught_up = true};

// Rounds come at `pace` until `end`. Returns when the first flush is taken.
Duration first_flush(Duration flush_took, Duration pace, Duration end) {
  const Time start;
  FlushSchedule schedule(start);
  schedule.note_flush(flush_took);
  for (Duration at = 100ms;; at += 100ms) {
    const bool started = at > pace;
    if (schedule.take(start + at, started ? kWaiting : FlushSchedule::Facts())) return at;
    if (at <= end && at % pace == 0s) schedule.note_round(start + at);
  }
}

TEST(FlushSchedule, WaitsByWhatAFlushCosts) {
  EXPECT_EQ(first_flush(1ms, 500ms, 1h), 1600ms);
  EXPECT_EQ(first_flush(100ms, 500ms, 1h), 10'600ms);
  EXPECT_EQ(first_flush(5s, 500ms, 1h), 300'600ms);
}

TEST(FlushSchedule, TellsAPauseFromASlowPace) {
  EXPECT_EQ(first_flush(5s, 200ms, 4s), 5100ms);
  EXPECT_EQ(first_flush(5s, 3s, 12s), 18'100ms);
}

TEST(FlushSchedule, NeedsSomethingToDo) {
  FlushSchedule schedule{Time()};
  EXPECT_FALSE(schedule.take(Time() + 1h, {.caught_up = true}));
  EXPECT_TRUE(schedule.take(Time() + 1h, {.due = true}));
}

TEST(FlushSchedule, ALongFlushCatchesUpBesideTheRoundsForAsLongAsThatGains) {
  FlushSchedule schedule(Time{});
  const auto catches_up_after = [&](int rounds) {
    for (int i = 0; i < rounds; ++i) schedule.note_round(Time{});
    return schedule.take_catch_up();
  };
  ASSERT_TRUE(schedule.take(Time{}, {.due = true}));
  EXPECT_TRUE(catches_up_after(120));
  EXPECT_TRUE(catches_up_after(6));
  EXPECT_FALSE(catches_up_after(2));

  ASSERT_TRUE(schedule.take(Time{}, {.due = true}));
  EXPECT_TRUE(catches_up_after(10));
  EXPECT_FALSE(catches_up_after(10));
}

}  // namespace
}  // namespace tidecp::engine

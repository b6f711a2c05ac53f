#include "engine/backlog.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

// A minute of full admissions, each followed by this much work and this much waiting.
std::optional<Duration> age_after_a_minute(Duration work, Duration wait) {
  Backlog backlog;
  Time now = Time() + 1h;
  for (const Time end = now + 60s; now < end; now += wait) {
    backlog.note_admission(now, 1000, 1000);
    backlog.note_idle(now, false);
    now += work;
    backlog.note_step(now);
    backlog.note_idle(now, true);
  }
  return backlog.age(now);
}

TEST(Backlog, LastsWhileTheWorkersAreBusy) {
  EXPECT_EQ(age_after_a_minute(100ms, 0ms), 60s);
  EXPECT_EQ(age_after_a_minute(50ms, 50ms), 60s);
}

TEST(Backlog, IsNotKeptAliveByAStreamThatTheWorkersWaitFor) {
  EXPECT_LT(age_after_a_minute(20ms, 80ms).value_or(0s), 2s);
}

TEST(Backlog, EndsWithASmallAdmissionOrAPause) {
  Backlog backlog;
  const Time start = Time() + 1h;
  backlog.note_admission(start, 1000, 1000);
  EXPECT_EQ(backlog.age(start + 500ms), 500ms);
  EXPECT_FALSE(backlog.age(start + 2s));
  backlog.note_admission(start + 100ms, 10, 1000);
  EXPECT_FALSE(backlog.age(start + 200ms));
}

}  // namespace
}  // namespace tidecp::engine

#include "engine/model/backlog.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

// A minute of full admissions, each followed by this much work and this much waiting.
std::optional<Duration> age_after_a_minute(Duration work, Duration wait) {
  Backlog backlog;
  Time now = Time() + 1h;
  for (const Time end = now + 60s; now < end; now += wait) {
    backlog.note_admission(now, 1000, 1000);
    backlog.note_starved(now, false);
    now += work;
    backlog.note_starved(now, true);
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
  backlog.note_starved(start, true);
  EXPECT_EQ(backlog.age(start + 500ms), 500ms);
  EXPECT_FALSE(backlog.age(start + 2s));
  backlog.note_admission(start + 100ms, 10, 1000);
  EXPECT_FALSE(backlog.age(start + 200ms));
}

class BacklogTest : public testing::Test {
 protected:
  // An admission of this share of a full one, its round, and a wait for the next.
  void admit(double share, Duration work, Duration wait) {
    backlog_.note_admission(now_, share, 1);
    backlog_.note_starved(now_, false);
    backlog_.note_starved(now_ += work, true);
    now_ += wait;
  }

  void load() {
    for (int round = 0; round < 300; ++round) admit(0.5, 800ms, 200ms);
  }

  Backlog backlog_;
  Time now_;
};

TEST_F(BacklogTest, ItLastsWhileTheRoundsAreBusyAndEndsSoonAfterTheLastBatch) {
  load();
  EXPECT_EQ(backlog_.age(now_ + 5s), 305s);
  EXPECT_FALSE(backlog_.age(now_ + 10s));
}

TEST_F(BacklogTest, AStreamThatFollowsALoadDoesNotProlongIt) {
  load();
  for (int round = 0; round < 20; ++round) admit(0.13, 300ms, 1s);
  EXPECT_LT(backlog_.age(now_).value_or(0s), 5s);
}

TEST_F(BacklogTest, OnlyAfterAStallDoesItOutliveALull) {
  load();
  backlog_.note_stall();
  admit(0.01, 1s, 0s);
  for (int look = 0; look < 100; ++look) backlog_.note_caught_up();
  admit(1, 1s, 0s);
  EXPECT_EQ(backlog_.age(now_), 302s);
  for (int round = 0; round < 4; ++round) admit(0.01, 1s, 0s);
  EXPECT_FALSE(backlog_.age(now_));

  load();
  backlog_.note_caught_up();
  EXPECT_FALSE(backlog_.age(now_));
}

}  // namespace
}  // namespace tidecp::engine

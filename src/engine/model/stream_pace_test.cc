#include "engine/model/stream_pace.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

class StreamPaceTest : public testing::Test {
 protected:
  void keep_up(double entries_per_second, int seconds) {
    for (int second = 0; second < seconds; ++second) {
      pace_.note_entries(entries_per_second);
      pace_.note_caught_up(now_ += 1s);
    }
  }

  Time now_;
  StreamPace pace_{now_, 0};
};

TEST_F(StreamPaceTest, NoBacklogIsAStreamUntilOneHasBeenKeptUpWith) {
  keep_up(1000, 5);
  EXPECT_FALSE(pace_.explains(1s, 1000, 2min));
  keep_up(1000, 10);
  EXPECT_TRUE(pace_.explains(1s, 1000, 2min));
}

TEST_F(StreamPaceTest, AStreamIsNeitherFarAheadOfItsPaceNorFarBehind) {
  keep_up(1000, 60);
  EXPECT_TRUE(pace_.explains(1h, 3'600'000 + 100'000, 2min));
  EXPECT_TRUE(pace_.explains(1h, 3'600'000 - 100'000, 2min));
  EXPECT_FALSE(pace_.explains(10s, 200'000, 2min));
  EXPECT_FALSE(pace_.explains(1h, 3'000'000, 2min));
}

TEST_F(StreamPaceTest, ALoadStaysOneUntilItEndsAndDoesNotSetThePace) {
  keep_up(1000, 60);
  pace_.note_entries(1e9);
  pace_.note_load();
  EXPECT_FALSE(pace_.explains(1s, 1000, 2min));
  pace_.note_caught_up(now_ += 1min);
  EXPECT_NEAR(pace_.entries_per_second(), 1000, 1e-6);
  EXPECT_TRUE(pace_.explains(1s, 1000, 2min));
}

TEST_F(StreamPaceTest, SendersThatPauseAndThenMakeUpForItKeepThePace) {
  keep_up(1000, 60);
  keep_up(0, 100);
  keep_up(10, 1);
  EXPECT_TRUE(pace_.explains(10s, 110'000, 2min));
}

TEST_F(StreamPaceTest, ALoadAfterAnIdleSpellIsNotTakenForTheOldStream) {
  keep_up(1000, 60);
  keep_up(0, 600);
  EXPECT_FALSE(pace_.explains(1s, 1000, 2min));
}

TEST_F(StreamPaceTest, TheBacklogOfARecoveryIsJudgedByTheLastAttemptsPace) {
  pace_ = {now_, 1000};
  EXPECT_TRUE(pace_.explains(5s, 60'000, 2min));
  pace_.note_entries(60'000);
  pace_.note_caught_up(now_ += 5s);
  EXPECT_EQ(pace_.entries_per_second(), 1000);
}

}  // namespace
}  // namespace tidecp::engine

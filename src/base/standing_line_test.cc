#include "base/standing_line.h"

#include <gtest/gtest.h>

namespace tidecp {
namespace {

TEST(StandingLine, GrowsImpatientUntilItClears) {
  StandingLine line;
  Time now;
  for (int second = 0; second <= 5; ++second, now += 1s) {
    EXPECT_EQ(line.patience(now), 5s);
    line.note(now, 2s);
  }
  EXPECT_EQ(line.patience(now), 250ms);
  EXPECT_EQ(line.patience(now + 5s), 5s);
  line.note(now, 0s);
  EXPECT_EQ(line.patience(now), 5s);
}

TEST(StandingLine, StaysPatientIfEachWaitsAlone) {
  StandingLine line;
  for (Time now; now < Time(1min); now += 1s) {
    EXPECT_EQ(line.patience(now), 5s);
    line.note(now, 900ms);
  }
}

}  // namespace
}  // namespace tidecp

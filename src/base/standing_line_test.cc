#include "base/standing_line.h"

#include <gtest/gtest.h>

namespace tidecp {
namespace {

TEST(StandingLine, GrowsImpatientUntilItClears) {
  StandingLine line;
  Time now;
  for (int second = 0; second <= 5; ++second) {
    EXPECT_EQ(line.patience(now), 5s);
    line.note(now += 1s, 2s);
  }
  EXPECT_EQ(line.patience(now), 250ms);
  EXPECT_EQ(line.patience(now + 1s), 5s);
  line.note(now += 1s, 0s);
  EXPECT_EQ(line.patience(now), 5s);
}

TEST(StandingLine, StaysPatientIfItIsEmptyHalfOfTheTime) {
  StandingLine line;
  for (Time now; now < Time(1h); now += 8s) {
    line.note(now, 4s);
    EXPECT_EQ(line.patience(now), 5s);
  }
}

}  // namespace
}  // namespace tidecp

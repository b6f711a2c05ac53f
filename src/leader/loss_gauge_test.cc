#include "leader/loss_gauge.h"

#include <gtest/gtest.h>

#include <random>

#include "leader/report.h"

namespace tidecp::leader {
namespace {

// The share of many rounds after which the gauge shows heavy loss.
double share_found_heavy(uint32_t sent, uint32_t resent_per_hundred) {
  constexpr int kRounds = 20'000;
  std::mt19937_64 random(sent);
  LossGauge gauge;
  int heavy = 0;
  for (int round = 0; round < kRounds; ++round) {
    uint32_t resent = 0;
    for (uint32_t i = 0; i < sent; ++i) resent += random() % 100 < resent_per_hundred;
    gauge.note({sent, resent}, true);
    heavy += gauge.level() >= kHeavyLoss;
  }
  return static_cast<double>(heavy) / kRounds;
}

TEST(LossGauge, TellsSlightLossFromHeavyHoweverBusyTheLinkIs) {
  for (const uint32_t sent : {4, 15, 60, 1000}) {
    EXPECT_LT(share_found_heavy(sent, 2), 0.001) << sent;
    EXPECT_GT(share_found_heavy(sent, 15), 0.99) << sent;
  }
}

TEST(LossGauge, OneBurstIsNotHeavy) {
  LossGauge gauge;
  gauge.note({100, 90}, true);
  EXPECT_LT(gauge.level(), kHeavyLoss);
}

TEST(LossGauge, ALinkStaysLossyUntilItAnswersAndThenRecoversThoughIdle) {
  LossGauge gauge;
  gauge.note({2, 1}, false);
  for (size_t round = 0; round < kProbeWindow; ++round) gauge.note({}, false);
  EXPECT_EQ(gauge.level(), kProbeWindow);
  for (size_t round = 0; round < kProbeWindow; ++round) gauge.note({2, 0}, true);
  EXPECT_EQ(gauge.level(), 0);
}

TEST(LossGauge, ABusyPeerThatNeedsNoResendsIsNotLossy) {
  LossGauge gauge;
  for (size_t round = 0; round < kProbeWindow; ++round) gauge.note({2, 0}, false);
  EXPECT_EQ(gauge.level(), 0);
}

}  // namespace
}  // namespace tidecp::leader

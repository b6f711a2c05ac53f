#include "env/os/transmissions.h"

#include <gtest/gtest.h>

namespace tidecp::os {
namespace {

TEST(TransmissionMeter, NeedlessResendsAreNoLoss) {
  TransmissionMeter meter;
  EXPECT_EQ(meter.take({.sent = 100, .resent = 10, .duplicates = 7}).resent, 3);
  EXPECT_EQ(meter.take({.sent = 200, .resent = 10, .duplicates = 10}).resent, 0);
  EXPECT_EQ(meter.take({.sent = 300, .resent = 20, .duplicates = 17}).resent, 0);
}

TEST(TransmissionMeter, PacketsThatTheNetworkDuplicatedHideNoLaterLoss) {
  TransmissionMeter meter;
  EXPECT_EQ(meter.take({.sent = 5000, .resent = 0, .duplicates = 1000}).resent, 0);
  const Transmissions lossy = meter.take({.sent = 5100, .resent = 20, .duplicates = 1000});
  EXPECT_EQ(lossy.sent, 100);
  EXPECT_EQ(lossy.resent, 20);
}

}  // namespace
}  // namespace tidecp::os

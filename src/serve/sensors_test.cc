#include "serve/sensors.h"

#include <gtest/gtest.h>

namespace tidecp::serve {
namespace {

TEST(Sensors, ForgetTheLongestSilent) {
  Sensors sensors(2);
  sensors.note("a:1", "", 10);
  sensors.note("b", "", 20);
  sensors.note("a:2", "", 30);
  sensors.note("a:2", "north", 40);
  EXPECT_EQ(sensors.times(), (Sensors::Times{{{"a", ""}, 30}, {{"a", "north"}, 40}}));
}

}  // namespace
}  // namespace tidecp::serve

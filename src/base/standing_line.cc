#include "base/standing_line.h"

#include <algorithm>
#include <utility>

namespace tidecp {
namespace {

constexpr Duration kLongestWait = 5s;
constexpr Duration kWaitInOverload = 250ms;
constexpr Duration kMostExcess = kLongestWait + 1s;

}  // namespace

Duration StandingLine::patience(Time now) const {
  return excess_ - (now - noted_at_) > kLongestWait ? kWaitInOverload : kLongestWait;
}

void StandingLine::note(Time now, Duration waited) {
  const Duration passed = now - std::exchange(noted_at_, now);
  const Duration stood = std::min(waited, passed);
  excess_ = std::clamp<Duration>(excess_ + stood - (passed - stood), 0s, kMostExcess);
}

}  // namespace tidecp

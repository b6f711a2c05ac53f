#include "cluster/leader/pace.h"

#include <gtest/gtest.h>

namespace tidecp::leader {
namespace {

constexpr Duration kTarget = 1s;

// The interval at which versions settle, if each takes `took`, and offers come at every `gap`. With
// no gap, the one sender offers its next batch just after each admission.
Duration settled_interval(Duration took, std::optional<Duration> gap) {
  Pace pace;
  Time admitted;
  Duration interval{};
  for (int version = 0; version < 50; ++version) {
    pace.note_admission(admitted);
    pace.note_offer(admitted + 1ms);
    Time now = admitted + 1ms;
    for (;; now += 1ms) {
      if (now == admitted + took) pace.note_publication(now, kTarget);
      if (gap && (now - admitted) % *gap == 0s) pace.note_offer(now);
      if (now >= admitted + took && now >= pace.next_admission(kTarget)) break;
    }
    interval = now - std::exchange(admitted, now);
  }
  return interval;
}

TEST(Pace, GathersASteadyStreamForAsLongAsTheTargetAllows) {
  EXPECT_NEAR(to_seconds(settled_interval(150ms, 5ms)), 0.7, 0.01);
}

TEST(Pace, LetsCheapVersionsComeSooner) {
  EXPECT_NEAR(to_seconds(settled_interval(20ms, 5ms)), 0.16, 0.01);
}

TEST(Pace, DoesNotTakeTheGapsOfASteadyStreamForItsEnd) {
  EXPECT_NEAR(to_seconds(settled_interval(60ms, 35ms)), 0.48, 0.01);
}

TEST(Pace, DoesNotHoldUpASenderThatWaitsForIt) {
  EXPECT_EQ(settled_interval(20ms, std::nullopt), 20ms);
  EXPECT_EQ(settled_interval(300ms, std::nullopt), 300ms);
}

TEST(Pace, AddsNothingToVersionsThatMissTheTargetAlready) {
  EXPECT_EQ(settled_interval(2s, 5ms), 2s);
}

}  // namespace
}  // namespace tidecp::leader

#include "cluster/leader/pace.h"

#include <gtest/gtest.h>

#include <numeric>

namespace tidecp::leader {
namespace {

constexpr Duration kTarget = 1s;

// The intervals between versions, if each takes `took`, and offers come at every `gap`. With no
// gap, the one sender offers its next batch just after each admission.
std::vector<Duration> intervals(Duration took, std::optional<Duration> gap, size_t versions) {
  Pace pace;
  Time admitted;
  std::vector<Duration> all;
  for (uint64_t offers = 1; all.size() < versions;) {
    pace.note_admission(admitted, std::exchange(offers, 0));
    Time now = admitted + 1ms;
    for (;; now += 1ms) {
      if (now == admitted + took) pace.note_publication(now, kTarget);
      if (gap ? (now - Time()) % *gap == 0s : offers == 0) {
        pace.note_offer(now);
        ++offers;
      }
      if (offers > 0 && now >= admitted + took && now >= pace.next_admission(kTarget)) break;
    }
    all.push_back(now - std::exchange(admitted, now));
  }
  return all;
}

Duration settled_interval(Duration took, std::optional<Duration> gap) {
  return intervals(took, gap, 200).back();
}

TEST(Pace, GathersASteadyStreamForAsLongAsTheTargetAllows) {
  EXPECT_NEAR(to_seconds(settled_interval(150ms, 5ms)), 0.7, 0.01);
}

TEST(Pace, LetsCheapVersionsComeSooner) {
  EXPECT_NEAR(to_seconds(settled_interval(20ms, 5ms)), 0.32, 0.01);
}

TEST(Pace, MakesFourVersionsASecondOfASlightStream) {
  EXPECT_EQ(settled_interval(4ms, 35ms), 250ms);
}

TEST(Pace, SeldomTriesWhetherASenderThatWaitsIsAStream) {
  const std::vector<Duration> all = intervals(20ms, std::nullopt, 3000);
  EXPECT_LT(std::reduce(all.begin(), all.end()), 3000 * 20ms * 1.02);
}

TEST(Pace, DoesNotTakeTheGapsOfASteadyStreamForItsEnd) {
  EXPECT_NEAR(to_seconds(settled_interval(60ms, 35ms)), 0.88, 0.01);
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

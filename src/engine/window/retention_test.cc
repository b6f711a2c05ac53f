#include "engine/window/retention.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

constexpr uint64_t kHour = 3600;

// The first hour of a window of three, at hour 100 by the wall clock.
std::optional<uint64_t> window(const std::map<uint64_t, int64_t>& nonzeros_by_hour,
                               WindowCheck check = {3}, uint64_t current = 0) {
  std::map<Key, int64_t> by_time;
  for (const auto& [hour, nonzeros] : nonzeros_by_hour) by_time[{0, hour * kHour}] = nonzeros;
  const auto start =
      choose_window(by_time, check, Key{0, current * kHour}, flows::Schema::flows(), 100 * kHour);
  return start ? std::optional(start->low / kHour) : std::nullopt;
}

TEST(Retention, TheWindowEndsAtTheNewestHourWithTraffic) {
  EXPECT_EQ(window({{40, 500}, {50, 500}}), 48);
}

TEST(Retention, TheFutureExpiresNothing) {
  EXPECT_EQ(window({{99, 500}, {100, 500}, {5000, 100'000}}), 98);
}

TEST(Retention, AFloodFromTheFutureDoesNotMakeRealTrafficLookStray) {
  EXPECT_EQ(window({{40, 500}, {50, 500}, {5000, 10'000'000}}), 48);
}

TEST(Retention, ASteadyTrickleMovesTheWindow) {
  EXPECT_EQ(window({{50, 3}, {51, 3}, {52, 3}, {53, 3}, {54, 3}, {55, 3}}), 50);
  EXPECT_EQ(window({{50, 500}, {60, 3}, {70, 3}, {80, 3}, {90, 3}}), 48);
}

TEST(Retention, StrayCellsExpireNothing) {
  EXPECT_EQ(window({{50, 500}, {90, 3}}), 48);
  EXPECT_EQ(window({{50, 1'000'000}, {90, 50}}), 48);
}

TEST(Retention, InAFullClusterATrickleOutweighsASurge) {
  EXPECT_EQ(window({{50, 1'000'000}, {51, 500}}), 48);
  EXPECT_EQ(window({{50, 1'000'000}, {51, 500}}, {.bins = 3, .full = true}), 49);
}

TEST(Retention, AClusterThatStaysFullLosesABinAtATimeUpToTheClock) {
  constexpr WindowCheck kOverdue{3, true, true};
  EXPECT_EQ(window({{50, 500}}, kOverdue, 48), 49);
  EXPECT_EQ(window({{50, 500}, {60, 500}}, kOverdue, 48), 58);
  EXPECT_EQ(window({{99, 500}}, kOverdue, 98), 98);
}

TEST(Retention, OnlyTheFarFutureIsDroppedAndOnlyIfTheClockFitsSomeTraffic) {
  const std::map<Key, int64_t> near{{{0, 99 * kHour}, 500}, {{0, 500 * kHour}, 5}};
  std::map<Key, int64_t> far = near;
  far[{0, 5000 * kHour}] = 5;
  const Key end{0, 100 * kHour};
  EXPECT_EQ(find_far_future(near, end, 100 * kHour), std::nullopt);
  EXPECT_EQ(find_far_future(far, end, 100 * kHour), (Key{0, 820 * kHour}));
  EXPECT_EQ(find_far_future(far, std::nullopt, 100 * kHour), std::nullopt);
  EXPECT_EQ(find_far_future(far, Key{0, 4998 * kHour}, 100 * kHour), std::nullopt);
}

TEST(Retention, TooLittleDataHasNoWindow) {
  EXPECT_EQ(window({}), std::nullopt);
  EXPECT_EQ(window({{50, 2}}), std::nullopt);
  EXPECT_EQ(window({{1, 500}}), std::nullopt);
}

TEST(Retention, NoOneClockMovesTheWindowOrStopsIt) {
  const std::map<Key, int64_t> cells{{{0, 900}, 500}, {{0, 9000}, 500}};
  EXPECT_EQ(choose_clock({10, 1000, 1001}, cells), 1000);
  EXPECT_EQ(choose_clock({9000, 1000, 1001}, cells), 1001);
  EXPECT_EQ(choose_clock({9000, 1000}, cells), 1000);
  EXPECT_EQ(choose_clock({10, 1000}, cells), 1000);
  EXPECT_EQ(choose_clock({1000}, {}), 1000);
}

}  // namespace
}  // namespace tidecp::engine

#include "engine/window/traffic.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

constexpr uint64_t kHour = 3600;

using Hours = std::map<uint64_t, int64_t>;

history::CellsByTime by_time(const Hours& hours) {
  history::CellsByTime cells;
  for (const auto& [hour, count] : hours) cells[{0, hour * kHour}] = count;
  return cells;
}

// Adds so many cells in each hour from `first` to before `end`.
Hours with_run(Hours hours, uint64_t first, uint64_t end, int64_t cells, uint64_t step = 1) {
  for (; first < end; first += step) hours[first] = cells;
  return hours;
}

// A window of three hours, with a history of 40.
Traffic traffic_of(const Hours& modelled, const Hours& refused, const Hours& filed) {
  Traffic traffic{kHour, 3, 40, by_time(modelled), by_time(refused)};
  for (const auto& [time, cells] : by_time(filed)) {
    traffic.filed.packs.push_back({.times = {time, time}, .cells = static_cast<uint64_t>(cells)});
  }
  return traffic;
}

// Its first hour, at hour 100 by the wall clock.
std::optional<uint64_t> window(const Hours& modelled, const Hours& refused = {},
                               const Hours& filed = {}) {
  const auto start = choose_window(traffic_of(modelled, refused, filed), 100 * kHour);
  return start ? std::optional(start->low / kHour) : std::nullopt;
}

// The last hour of a history that has 1,000 cells in each hour up to 50, and then these.
uint64_t last_stored(const Hours& modelled, const Hours& filed = {}) {
  Traffic traffic = traffic_of(with_run(modelled, 48, 51, 1000), {}, with_run(filed, 11, 48, 1000));
  traffic.stored_end = 51 * kHour;
  return choose_stored_end(traffic, 10'000 * kHour) / kHour - 1;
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

TEST(Retention, AFewCellsInEveryHourExpireNothing) {
  for (const int64_t cells : {1, 9}) EXPECT_EQ(window(with_run({{50, 500}}, 51, 100, cells)), 48);
}

TEST(Retention, AFeedThatHasBecomeMuchLighterAddsUp) {
  EXPECT_LE(window(with_run({{50, 20'000}}, 51, 53, 40)), 50);
  EXPECT_GT(window(with_run({{50, 20'000}}, 51, 60, 40)), 50);
  EXPECT_GT(window(with_run({{50, 20'000}}, 51, 100, 40, 5)), 50);
}

TEST(Retention, AJumpMustOutweighTheHistoryThatItDeletes) {
  const Hours filed = with_run({}, 11, 48, 20'000);
  EXPECT_EQ(window({{50, 20'000}, {51, 300}}, {}, filed), 49);
  EXPECT_EQ(window({{50, 20'000}, {99, 300}}, {}, filed), 48);
  EXPECT_EQ(window({{50, 20'000}, {53, 1}, {54, 9}, {99, 300}}, {}, filed), 48);
  EXPECT_EQ(window({{50, 20'000}, {99, 2000}}, {}, filed), 48);
  EXPECT_EQ(window({{50, 20'000}, {99, 10'000}}, {}, filed), 97);
}

TEST(Retention, AWholeHourWithAWrongDateDeletesNothing) {
  for (const int64_t cells : {10, 100, 1000, 4000}) EXPECT_EQ(last_stored({{900, cells}}), 50);
  EXPECT_EQ(last_stored({{54, 400}}), 50);
}

// The last hour of a history of 720, which has 2,000 cells in each of the 24 up to hour 700.
uint64_t last_stored_with(const Hours& earlier, const Hours& later) {
  Traffic traffic =
      traffic_of(with_run(later, 698, 701, 2000), {}, with_run(earlier, 677, 698, 2000));
  traffic.stored_bins = 720;
  traffic.stored_end = 701 * kHour;
  return choose_stored_end(traffic, 10'000 * kHour) / kHour - 1;
}

TEST(Retention, OldStraysDoNotLowerTheBarForAWrongDate) {
  for (const Hours& strays :
       {Hours{{100, 1}}, with_run({}, 100, 400, 12), with_run({}, 100, 600, 2000, 30)})
    EXPECT_EQ(last_stored_with(strays, with_run({}, 1700, 1730, 400)), 700);
}

TEST(Retention, IdleHoursOfTheHistoryDoNotHoldUpALighterFeed) {
  EXPECT_EQ(last_stored_with({{100, 2000}}, with_run({}, 1700, 1751, 400)), 1750);
}

TEST(Retention, ALighterFeedSoonGoesOnAfterAShortOutage) {
  EXPECT_EQ(last_stored(with_run({}, 53, 57, 450)), 50);
  EXPECT_EQ(last_stored(with_run({}, 53, 58, 450)), 57);
  EXPECT_EQ(last_stored(with_run({}, 900, 905, 450)), 50);
}

TEST(Retention, TheSameStraysDoNotPayForOneBinAfterAnother) {
  EXPECT_EQ(last_stored(with_run({}, 51, 5000, 1)), 50);
  EXPECT_EQ(window(with_run(with_run({}, 48, 51, 10'000), 51, 71, 10)), 48);
}

TEST(Retention, OneCollectorWithAWrongClockDoesNotLeadTheOthers) {
  EXPECT_EQ(last_stored(with_run(with_run({}, 51, 100, 750), 951, 1000, 250)), 99);
  EXPECT_EQ(window({{99, 1000}, {100, 1000}, {101, 250}, {102, 250}}), 98);
}

TEST(Retention, AResumedFeedReplacesBinForBinUntilItOutweighsTheRest) {
  EXPECT_EQ(last_stored({{54, 600}}), 54);
  EXPECT_EQ(last_stored(with_run({}, 900, 903, 1000)), 52);
  EXPECT_EQ(last_stored(with_run({}, 902, 905, 1000), with_run({}, 900, 902, 1000)), 904);
}

TEST(Retention, ALightFeedExpiresTheHistoryInTheEnd) {
  EXPECT_EQ(last_stored(with_run({}, 51, 55, 20)), 54);
  EXPECT_GT(last_stored(with_run({}, 900, 990, 20)), 980);
}

TEST(Retention, RefusedCellsFaceTheSameBar) {
  EXPECT_EQ(window({{50, 20'000}}, {{51, 500}}), 49);
  EXPECT_EQ(window({{50, 20'000}}, {{60, 500}}), 48);
  EXPECT_EQ(window({{50, 20'000}}, {{60, 10'000}}), 58);
  EXPECT_EQ(window({{50, 20'000}, {60, 60}}, {{60, 60}}), 48);
}

TEST(Retention, StraysBeforeAWrongClockDoNotMakeAllTrafficTheFarFuture) {
  EXPECT_EQ(find_far_future(by_time({{99, 12}, {5000, 20'000}}), Key{0, 100 * kHour}, 100 * kHour),
            std::nullopt);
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

TEST(Retention, AFullClusterFilesItsOldestRealBinAtOnce) {
  Traffic traffic = traffic_of(with_run(with_run({}, 10, 30, 1), 40, 50, 1000), {}, {});
  traffic.window_bins = 45;
  traffic.stored_end = 50 * kHour;
  EXPECT_EQ(overdue_window(traffic, {0, 5 * kHour}, 1000 * kHour), (Key{0, 41 * kHour}));
  EXPECT_EQ(overdue_window(traffic, {0, 5 * kHour}, 60 * kHour), (Key{0, 16 * kHour}));
  EXPECT_EQ(overdue_window(traffic, {0, 5 * kHour}, 49 * kHour), std::nullopt);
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

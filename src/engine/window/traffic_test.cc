#include <gtest/gtest.h>

#include "engine/window/gaps.h"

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

// As if every bin that the ledger lacks had arrived at that hour by the clocks.
ledger::ArrivalBook arrived(const Traffic& traffic, int64_t hour, ledger::ArrivalBook book = {}) {
  Traffic modelled = traffic;
  modelled.stored_end = 0;  // The book is as old as the cluster.
  modelled.filed = {};
  for (const ledger::Pack& pack : traffic.filed.packs)
    modelled.modelled[pack.times.first] = pack.cells;
  book.add(find_new_bins(modelled, book, hour * kHour));
  return book;
}

std::optional<uint64_t> first_hour(const Traffic& traffic, uint64_t end) {
  const std::optional<Key> start = window_before(traffic, end);
  return start ? std::optional(start->low / kHour) : std::nullopt;
}

// Its first hour by the traffic alone, at hour 100 by the wall clock.
std::optional<uint64_t> window(const Hours& modelled, const Hours& refused = {},
                               const Hours& filed = {}) {
  const Traffic traffic = traffic_of(modelled, refused, filed);
  return first_hour(traffic, follow(traffic, Span::kWindow, 100 * kHour));
}

// The same, if all of them have just arrived.
std::optional<uint64_t> new_window(const Hours& modelled, const Hours& refused = {},
                                   const Hours& filed = {}) {
  const Traffic traffic = traffic_of(modelled, refused, filed);
  return first_hour(traffic,
                    choose_end(traffic, Span::kWindow, arrived(traffic, 100), 100 * kHour).allowed);
}

// A history that has 1,000 cells in each hour up to 50, and then these.
Traffic history_with(const Hours& modelled, const Hours& filed = {}) {
  Traffic traffic = traffic_of(with_run(modelled, 48, 51, 1000), {}, with_run(filed, 11, 48, 1000));
  traffic.stored_end = 51 * kHour;
  return traffic;
}

uint64_t last_hour(const Traffic& traffic, const ledger::ArrivalBook& book, int64_t hour) {
  return choose_end(traffic, Span::kStored, book, hour * kHour).allowed / kHour - 1;
}

// Its last hour, so many hours after all of it was loaded.
uint64_t last_stored(const Hours& modelled, const Hours& filed = {}, int64_t hours_later = 0) {
  const Traffic traffic = history_with(modelled, filed);
  return last_hour(traffic, arrived(traffic, 10'000), 10'000 + hours_later);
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
  EXPECT_EQ(new_window({{50, 3}, {51, 3}, {52, 3}, {53, 3}, {54, 3}, {55, 3}}), 50);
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
  return last_hour(traffic, arrived(traffic, 10'000), 10'000);
}

TEST(Retention, OldStraysDoNotLowerTheBarForAWrongDate) {
  for (const Hours& strays :
       {Hours{{100, 1}}, with_run({}, 100, 400, 12), with_run({}, 100, 600, 2000, 30)})
    EXPECT_EQ(last_stored_with(strays, with_run({}, 1700, 1730, 400)), 700);
}

TEST(Retention, TheSameStraysDoNotPayForOneBinAfterAnother) {
  EXPECT_EQ(last_stored(with_run({}, 51, 5000, 1)), 50);
  EXPECT_EQ(window(with_run(with_run({}, 48, 51, 10'000), 51, 71, 10)), 48);
}

TEST(Retention, OneCollectorWithAWrongClockDoesNotLeadTheOthers) {
  EXPECT_EQ(last_stored(with_run(with_run({}, 51, 100, 750), 951, 1000, 250)), 99);
  EXPECT_EQ(window({{99, 1000}, {100, 1000}, {101, 250}, {102, 250}}), 98);
}

TEST(Retention, ALightFeedExpiresTheHistoryInTheEnd) {
  EXPECT_EQ(last_stored(with_run({}, 51, 55, 20)), 54);
  EXPECT_GT(last_stored(with_run({}, 900, 990, 20), {}, 40), 980);
}

TEST(Retention, RefusedCellsFaceTheSameBar) {
  EXPECT_EQ(new_window({{50, 20'000}}, {{51, 500}}), 49);
  EXPECT_EQ(new_window({{50, 20'000}}, {{60, 500}}), 48);
  EXPECT_EQ(new_window({{50, 20'000}}, {{60, 10'000}}), 48);
  EXPECT_EQ(window({{50, 20'000}}, {{60, 10'000}}), 58);
  EXPECT_EQ(window({{50, 20'000}, {60, 60}}, {{60, 60}}), 48);
}

TEST(Gap, NoNumberOfRowsBeyondItExpiresANewBin) {
  const Hours filed = with_run({}, 11, 50, 20'000);
  EXPECT_EQ(new_window({{50, 20'000}, {51, 300}}, {}, filed), 49);
  EXPECT_EQ(new_window({{50, 20'000}, {53, 1}, {54, 9}, {99, 300}}, {}, filed), 48);
  for (const int64_t cells : {10, 300, 20'000, 1'000'000'000}) {
    EXPECT_EQ(new_window({{50, 20'000}, {99, cells}}, {}, filed), 48);
    for (const uint64_t first : {53, 900}) {
      EXPECT_EQ(last_stored(with_run({}, first, 5000, cells), {}, 39), 50);
    }
  }
}

TEST(Gap, OneIdleBinIsNone) { EXPECT_EQ(last_stored({{52, 1000}}), 52); }

TEST(Gap, StraysDoNotBridgeIt) {
  EXPECT_EQ(last_stored(with_run({{900, 1'000'000}}, 51, 900, 9)), 50);
}

TEST(Gap, ItGuardsATrickleToo) {
  EXPECT_EQ(new_window(with_run({{90, 5000}}, 50, 56, 3)), 48);
  EXPECT_EQ(new_window(with_run({{49, 9}, {90, 5000}}, 50, 56, 1)), 47);
}

TEST(Gap, AHeartbeatDoesNotCloseItWhicheverComesFirst) {
  const Traffic traffic = history_with(with_run(with_run({}, 51, 90, 8), 90, 150, 1000));
  const Traffic heartbeat = traffic_of(with_run({}, 51, 90, 8), {}, {});
  EXPECT_EQ(last_hour(traffic, arrived(traffic, 10'000, arrived(heartbeat, 10'000)), 10'000), 50);
}

TEST(Gap, TheSameCellsInTwoPacksDoNotCloseIt) {
  Traffic traffic = history_with({{60, 1000}}, with_run({}, 51, 60, 8));
  const std::vector packs = traffic.filed.packs;
  std::ranges::copy(packs, std::back_inserter(traffic.filed.packs));
  ledger::ArrivalBook book;
  book.add(find_new_bins(traffic, book, 10'000 * kHour));
  EXPECT_EQ(last_hour(traffic, book, 10'000), 50);
}

TEST(Gap, AFewStraysBeforeAllTrafficHoldNothing) {
  EXPECT_EQ(new_window(with_run({{3, 2}, {20, 1}}, 50, 60, 1000)), 57);
  EXPECT_EQ(new_window(with_run({{3, 2}}, 50, 54, 3)), 48);
}

TEST(Gap, BinsGoOnceTheyHaveBeenStoredForTheSpansLength) {
  EXPECT_EQ(last_stored({{900, 1000}}, {}, 40), 900);
  EXPECT_EQ(last_stored(with_run({}, 53, 58, 450), {}, 40), 57);

  Traffic first_part = history_with({});
  first_part.modelled.clear();
  first_part.filed.packs.resize(10);  // Hours 11 to 20.
  const Traffic traffic = history_with({{900, 1000}});
  const ledger::ArrivalBook book = arrived(traffic, 10'005, arrived(first_part, 10'000));
  EXPECT_EQ(last_hour(traffic, book, 10'039), 50);
  EXPECT_EQ(last_hour(traffic, book, 10'040), 60);
  EXPECT_EQ(last_hour(traffic, book, 10'045), 900);
}

TEST(Gap, TheOperatorLetsOlderBinsGoButNoneWithinTheSpan) {
  const Traffic traffic = history_with({{900, 1000}});
  ledger::ArrivalBook book = arrived(traffic, 10'000);
  book.released_before = 30 * kHour;
  EXPECT_EQ(last_hour(traffic, book, 10'000), 69);
  book.released_before = 10'000 * kHour;
  EXPECT_EQ(last_hour(traffic, book, 10'000), 900);
  EXPECT_EQ(last_hour(history_with({}), book, 10'000), 50);
}

TEST(Gap, ItStillGuardsOnceTheSpanHasCrossedIt) {
  Traffic traffic = history_with(with_run({}, 60, 900, 1000));
  traffic.stored_bins = 100;
  traffic.stored_end = 70 * kHour;
  EXPECT_EQ(last_hour(traffic, arrived(traffic, 10'000), 10'000), 69);
}

TEST(Gap, OneThatIsFilledHoldsNothing) {
  const Traffic with_gap = history_with(with_run({}, 60, 70, 1000));
  const Traffic filled = history_with(with_run({}, 51, 70, 1000));
  EXPECT_EQ(last_hour(filled, arrived(filled, 10'000, arrived(with_gap, 10'000)), 10'000), 69);
}

TEST(Gap, ItGuardsAHistoryThatIsOlderThanTheBook) {
  Traffic traffic = history_with({});
  traffic.filed = traffic_of({}, {}, with_run({}, 11, 51, 1000)).filed;
  traffic.modelled = by_time({{900, 1000}});  // An earlier release let the window cross.
  ledger::ArrivalBook book;
  book.add(find_new_bins(traffic, book, 10'000 * kHour));
  EXPECT_EQ(last_hour(traffic, book, 10'039), 50);
  EXPECT_EQ(last_hour(traffic, book, 10'040), 900);
}

TEST(Gap, OneInsideAPackIsSeen) {
  const auto last_with = [](const std::optional<Hours>& contents) {
    Traffic traffic = history_with(with_run({}, 51, 70, 1000));
    traffic.filed.packs = {{.times = {{0, 11 * kHour}, {0, 47 * kHour}}, .cells = 5000}};
    if (contents) traffic.contents[0] = by_time(*contents);
    ledger::ArrivalBook book;
    book.add(find_new_bins(traffic, book, 10'000 * kHour));
    return last_hour(traffic, book, 10'000);
  };
  EXPECT_EQ(last_with(with_run({}, 11, 48, 100)), 69);
  EXPECT_EQ(last_with(Hours{{11, 100}, {12, 100}, {47, 100}}), 50);
  EXPECT_EQ(last_with(std::nullopt), 50);
}

TEST(Gap, ALiveFeedThatIsOlderThanTheBookPaysNothingForAnOutage) {
  const auto last_after_outage = [](int64_t founded_at, int64_t upgraded_at) {
    Traffic before = history_with({});
    before.founded_at = founded_at * kHour;
    ledger::ArrivalBook book;
    book.add(find_new_bins(before, book, upgraded_at * kHour));
    const int64_t now = upgraded_at + 3;
    return last_hour(history_with({{now, 1000}}), book, now);
  };
  EXPECT_EQ(last_after_outage(50, 50), 53);
  EXPECT_EQ(last_after_outage(52, 52), 55);
  EXPECT_EQ(last_after_outage(5, 80), 83);
  // These may be old logs that have just been loaded.
  EXPECT_EQ(last_after_outage(53, 53), 50);
  EXPECT_EQ(last_after_outage(5, 91), 50);
}

// Gives the hours by which a window of three lags behind a feed that is dated now.
uint64_t most_lag_of_live_feed(absl::FunctionRef<Hours(uint64_t hour)> arrivals_in) {
  Traffic traffic = traffic_of({}, {}, {});
  ledger::ArrivalBook book;
  uint64_t most = 0;
  for (uint64_t hour = 1000; hour < 1040; ++hour) {
    const uint64_t start = start_of(traffic, traffic.window_end, 3);
    for (const auto& [time, cells] : by_time(arrivals_in(hour))) {
      if (time.low >= start) traffic.modelled[time] += cells;
    }
    book = arrived(traffic, hour, book);
    traffic.window_end = choose_end(traffic, Span::kWindow, book, hour * kHour).allowed;
    const Key kept{0, start_of(traffic, traffic.window_end, 3)};
    std::erase_if(traffic.modelled, [&](const auto& bin) { return bin.first < kept; });
    if (!traffic.modelled.contains({0, hour * kHour})) continue;
    const uint64_t oldest = traffic.modelled.lower_bound({0, 1000 * kHour})->first.low / kHour;
    most = std::max(most, hour - std::min(hour, oldest + 2));
  }
  return most;
}

TEST(Gap, ALiveFeedPaysNothingForAnOutage) {
  for (const uint64_t idle : {2, 3, 20}) {
    const auto feed = [&](uint64_t hour) {
      return hour >= 1010 && hour < 1010 + idle ? Hours() : Hours{{hour, 1000}};
    };
    EXPECT_EQ(most_lag_of_live_feed(feed), 0) << idle;
  }
}

TEST(Gap, ACollectorWhoseClockIsBehindDoesNotHoldUpALiveFeed) {
  const auto feed = [](uint64_t hour) { return Hours{{hour - 500, 300}, {hour, 1000}}; };
  EXPECT_EQ(most_lag_of_live_feed(feed), 0);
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
  EXPECT_EQ(overdue_window(traffic, {0, 5 * kHour}, 1000 * kHour, 50 * kHour),
            (Key{0, 41 * kHour}));
  EXPECT_EQ(overdue_window(traffic, {0, 5 * kHour}, 60 * kHour, 50 * kHour), (Key{0, 16 * kHour}));
  EXPECT_EQ(overdue_window(traffic, {0, 5 * kHour}, 49 * kHour, 50 * kHour), std::nullopt);
}

TEST(Retention, TooLittleDataHasNoWindow) {
  EXPECT_EQ(window({}), std::nullopt);
  EXPECT_EQ(window({{50, 2}}), std::nullopt);
  EXPECT_EQ(window({{1, 500}}), std::nullopt);
}

TEST(Retention, NoOneClockMovesTheWindowOrStopsIt) {
  const std::map<Key, int64_t> cells{{{0, 900}, 500}, {{0, 9000}, 500}};
  const auto range = [&](std::vector<int64_t> clocks, size_t voters) {
    const auto [early, late] = choose_clocks(std::move(clocks), voters, cells);
    return std::pair(early, late);
  };
  EXPECT_EQ(range({10, 1000, 1001}, 3), std::pair(1000L, 1000L));
  EXPECT_EQ(range({9000, 1000, 1001}, 3), std::pair(1001L, 1001L));
  EXPECT_EQ(range({9000, 1000}, 2), std::pair(1000L, 9000L));
  EXPECT_EQ(range({10, 1000}, 2), std::pair(1000L, 1000L));
  EXPECT_EQ(range({1000}, 1), std::pair(1000L, 1000L));
  // Two wrong clocks of five are most of the three that work.
  EXPECT_EQ(range({950, 950, 1000}, 5), std::pair(950L, 1000L));
  EXPECT_EQ(range({1000, 9000, 9000}, 5), std::pair(1000L, 9000L));
}

}  // namespace
}  // namespace tidecp::engine

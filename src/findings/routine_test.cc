#include <gtest/gtest.h>

#include "findings/traffic_test.h"

namespace tidecp::findings {
namespace {

constexpr uint64_t kHour = 3600;

// The list of a cluster that keeps a day of cells and no history, and surveys every hour.
Finding last_listed(const Traffic& traffic, uint64_t hours) {
  Book book;
  tensor::CellStore store = Traffic().store();
  const auto& keys = traffic.entries.keys;
  for (uint64_t hour = 0; hour < hours; ++hour) {
    Traffic arriving;
    for (size_t i = 0; i < traffic.entries.size(); ++i) {
      if (keys[3][i].low == hour * kHour)
        arriving.add(keys[0][i], keys[1][i], keys[2][i].low, hour);
    }
    store.apply(arriving.entries);
    const Key start{0, (std::max<uint64_t>(hour, 23) - 23) * kHour};
    store.drop_before(start);
    SoloTeam team;
    const Circumstances now{.window_start = start,
                            .oldest_bin = start,
                            .retained_seconds = 24 * kHour,
                            .recalls_routines = true};
    book.apply(compare(book, full_survey(team, store), now), hour + 1);
    EXPECT_TRUE(compare(book, full_survey(team, store), now).put.empty());
  }
  EXPECT_EQ(book.current_count(), 1);
  return book.current().front().unpack();
}

// It takes two hours.
void add_sweep(Traffic& traffic, uint32_t network, uint64_t port, uint64_t hour) {
  for (uint32_t i = 0; i < 1024; ++i)
    traffic.add(kAttacker, ipv4(network + i), port, hour + i / 512);
}

TEST(Routine, TheWindowShowsAScanThatTriesTheSamePortsAgain) {
  const auto second_pass = [](Key victim, uint64_t first_port, uint64_t hour) {
    Traffic traffic;
    traffic.add_port_scan(kVictim, 1, 1000, 3);
    traffic.add_port_scan(victim, first_port, 1000, hour);
    return traffic.survey().at(0);
  };
  EXPECT_EQ(second_pass(kVictim, 1, 27).seen_before, 3 * kHour);
  EXPECT_LT(second_pass(kVictim, 1, 27).score, 0.3);
  EXPECT_FALSE(second_pass(kVictim, 1, 13).seen_before);
  EXPECT_FALSE(second_pass(kVictim, 1001, 27).seen_before);
  EXPECT_FALSE(second_pass(ipv4(7), 1, 27).seen_before);
}

TEST(Routine, TheBookRecallsASweepWhoseCellsHaveExpired) {
  for (const uint64_t period : {24, 168}) {
    const auto third_pass = [&](uint32_t network, uint64_t port) {
      Traffic traffic;
      for (const uint64_t hour : {3UL, 3 + period}) add_sweep(traffic, 0x0a010000, 445, hour);
      add_sweep(traffic, network, port, 3 + 2 * period);
      return last_listed(traffic, 2 * period + 10);
    };
    EXPECT_TRUE(third_pass(0x0a010000, 445).seen_before) << period;
    EXPECT_FALSE(third_pass(0x0a020000, 445).seen_before) << period;
    EXPECT_FALSE(third_pass(0x0a010000, 22).seen_before) << period;
  }
}

TEST(Routine, ANewVictimOrAFarWiderScanIsNew) {
  Traffic audit;
  for (const uint64_t hour : {3, 27, 51}) audit.add_port_scan(kVictim, 1, 100, hour);
  EXPECT_TRUE(last_listed(audit, 60).seen_before);
  Traffic wider = audit;
  wider.add_port_scan(kVictim, 101, 5000, 55);
  audit.add_port_scan(ipv4(7), 1, 100, 55);
  for (const Traffic& traffic : {audit, wider}) {
    EXPECT_FALSE(last_listed(traffic, 60).seen_before);
    EXPECT_FALSE(traffic.survey().at(0).seen_before);
  }
}

TEST(Routine, AScanThatNeverRestsIsNone) {
  Traffic traffic;
  for (uint64_t hour = 0; hour < 60; ++hour) traffic.add_port_scan(kVictim, 40 * hour, 40, hour);
  EXPECT_FALSE(last_listed(traffic, 60).seen_before);
}

}  // namespace
}  // namespace tidecp::findings

// Attacks that keep below simple thresholds, and the order of what is found.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "findings/quick/quick_survey.h"
#include "findings/revise/growth.h"
#include "findings/rules/beacons.h"
#include "findings/rules/precedent.h"
#include "findings/scenes/traffic_test.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint32_t kNetwork = 0x0a090000;
constexpr uint64_t kHour = 3600;

void add_timer(Traffic& traffic, Key source, Key destination, uint64_t port, uint64_t first_hour,
               uint64_t end_hour) {
  for (uint64_t hour = first_hour; hour < end_hour; ++hour)
    traffic.add(source, destination, port, hour, 12);
}

// Each source probes 50 hosts that no other does.
Traffic divided_sweep(uint32_t sources, uint64_t port = 22) {
  Traffic traffic;
  for (uint32_t i = 0; i < 50 * sources; ++i)
    traffic.add(ipv4(mix(1 + i % sources)), ipv4(kNetwork + i), port, i % 24);
  return traffic;
}

TEST(Evasion, ABeaconNeedsMoreEvidenceTheMoreStrangersItsDestinationHas) {
  for (const auto [strangers, hours] : {std::pair(2U, 3U), {3, 4}, {5, 6}, {10, 9}, {500, 11}}) {
    Traffic traffic;
    for (uint32_t i = 0; i < strangers; ++i) traffic.add(ipv4(mix(i)), kAttacker, 443, 1);
    add_timer(traffic, kVictim, kAttacker, 443, 0, hours - 1);
    EXPECT_THAT(traffic.survey(), IsEmpty()) << strangers;
    add_timer(traffic, kVictim, kAttacker, 443, hours - 1, hours);
    EXPECT_EQ(traffic.survey().size(), 1) << strangers;
  }
}

TEST(Evasion, FindsABeaconThatCallsEveryFewHoursButNotOneAtOddTimes) {
  for (uint64_t minutes = 120; minutes <= 240; minutes += 5) {
    Traffic traffic;
    for (uint64_t time = 17; time < 24UL * 60; time += minutes)
      traffic.add(kVictim, kAttacker, 443, time / 60);
    for (const uint64_t hour : {0, 1, 2, 9, 10, 15, 22, 23})
      traffic.add(kVictim, ipv4(9), 443, hour);
    const std::vector<Finding> found = traffic.survey();
    ASSERT_EQ(found.size(), 1) << minutes;
    EXPECT_THAT(found[0].dst, ElementsAre(kAttacker));
    EXPECT_THAT(found[0].reason, HasSubstr("1 flow every "));
  }
}

TEST(Evasion, FindsAMovingBeaconAsOneBesideItsHostsOtherCalls) {
  for (const uint32_t erratic : {0, 2}) {
    int whole = 0;
    for (uint32_t seed = 0; seed < 70; ++seed) {
      std::mt19937_64 random(seed);
      const uint32_t addresses = 2 + seed % 7;
      Traffic traffic;
      for (uint64_t call = 0; call < 24UL * 12; ++call) {
        traffic.add(kVictim, ipv4(mix(1 + random() % addresses)), 443, call / 12);
        traffic.add(kVictim, ipv4(mix(1000 + call)), 443, random() % 24);
      }
      for (uint64_t call = 0; call < 30UL * erratic; ++call)
        traffic.add(kVictim, ipv4(mix(100 + call % erratic)), 443, random() % 24, 1 + call % 9);
      for (const Finding& it : traffic.survey()) {
        whole += it.dst.size() == addresses && it.flows == 24 * 12;
        EXPECT_EQ(Packed::of(it).subject(), it.subject());
      }
    }
    EXPECT_GE(whole, erratic == 0 ? 70 : 63);
  }
}

TEST(Evasion, PollsOfSharedHostsDoNotHideAMovingBeacon) {
  Traffic traffic;
  for (uint32_t hour = 0; hour < 24; ++hour) {
    traffic.add(kVictim, ipv4(mix(1 + hour / 3)), 443, hour, 12);
    for (uint32_t host = 100; host < 110; ++host) {
      traffic.add(kVictim, ipv4(mix(host)), 443, hour);
      if (hour < 4) traffic.add(kAttacker, ipv4(mix(host)), hour, 0);
    }
  }
  EXPECT_EQ(std::ranges::count(traffic.survey(), 8, &Finding::destinations), 1);
}

TEST(Evasion, HeavyErraticFibresDoNotHideAMovingBeacon) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    Traffic traffic;
    for (uint32_t hour = 0; hour < 24; ++hour) {
      traffic.add(kVictim, ipv4(mix(1 + hour / 3)), 443, hour, 12);
      for (uint32_t host = 100; host < 105; ++host)
        traffic.add(kVictim, ipv4(mix(host)), 443, hour, 40 + random() % 860);
    }
    EXPECT_EQ(std::ranges::count(traffic.survey(), 24 * 12, &Finding::flows), 1) << seed;
  }
}

TEST(Evasion, FindsNoMovingBeaconAmongManyErraticFibres) {
  std::mt19937_64 random(1);
  Traffic traffic;
  for (uint32_t fibre = 0; fibre < 200 * 24; ++fibre) {
    for (int i = 0; i < 3; ++i)
      traffic.add(ipv4(fibre / 24), ipv4(mix(fibre)), 443, random() % 8, 5 + random() % 20);
  }
  const auto moves = [](const Finding& it) { return it.destinations > 1; };
  EXPECT_LE(std::ranges::count_if(traffic.survey(), moves), 4);
}

TEST(Evasion, AMovingBeaconKeepsItsIdAsItsAddressesComeAndGo) {
  Book book;
  SoloTeam team;
  for (uint32_t first = 0; first < 24; first += 3) {
    Traffic traffic;
    for (uint32_t hour = first; hour < first + 12; ++hour)
      traffic.add(kVictim, ipv4(mix(1 + hour / 3)), 443, hour, 12);
    book.apply(compare(book, full_survey(team, traffic.store())), first + 1);
    traffic.add(kAttacker, kVictim, 22, first);
    EXPECT_THAT(compare(book, beacon_survey(team, traffic.store(), book)).ended, IsEmpty());
    EXPECT_EQ(book.current_count(), 1);
    EXPECT_EQ(book.history().size(), 1);
  }
}

TEST(Evasion, FindsAScanOfStrangersOnTheWebAtOnceButNoProxy) {
  Traffic traffic;
  for (uint32_t i = 0; i < 30'000; ++i) {
    traffic.add(kAttacker, ipv4(mix(i)), i % 2 == 0 ? 80 : 443, 0);
    traffic.add(kVictim, ipv4(mix(~(i % 20'000))), 443, i / 20'000, 1 + i % 5);
  }
  tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
  SoloTeam team;
  const Surveyed quick = QuickSurveyor().survey(team, store, store.apply(traffic.entries), {});
  for (const std::vector<Finding>& found : {findings_of(quick), traffic.survey()}) {
    ASSERT_EQ(found.size(), 1);
    EXPECT_EQ(found[0].subject(), (Subject{Kind::kHostScan, kAttacker}));
    EXPECT_EQ(found[0].flows, 30'000);
  }
}

TEST(Evasion, FindsASweepThatSourcesDivideButNotTheClientsOfAPool) {
  for (const uint64_t port : {22, 443}) {
    const std::vector<Finding> found = divided_sweep(200, port).survey();
    ASSERT_EQ(found.size(), 1);
    EXPECT_EQ(found[0].kind, Kind::kDistributedScan);
    EXPECT_EQ(found[0].sources, 200);
    EXPECT_EQ(found[0].destinations, 10'000);

    Traffic pool;
    for (uint32_t i = 0; i < 10'000; ++i)
      pool.add(ipv4(mix(i / 50)), ipv4(kNetwork + mix(i) % 400 * 7), port, 0);
    EXPECT_THAT(pool.survey(), IsEmpty());
  }
}

TEST(Evasion, FindsSourcesThatDivideAHostsPortsAndScoresRepliesLow) {
  for (const uint64_t first_port : {1, 40'000}) {
    Traffic traffic;
    for (uint32_t i = 0; i < 1000; ++i) traffic.add(ipv4(mix(i % 100)), kVictim, first_port + i, 0);
    const std::vector<Finding> found = traffic.survey();
    ASSERT_EQ(found.size(), 1);
    EXPECT_EQ(found[0].score < 0.2, first_port > 1);
    EXPECT_EQ(found[0].subject(), (Subject{Kind::kDistributedScan, kVictim}));
    EXPECT_EQ(found[0].ports, 1000);
  }
}

TEST(Evasion, ADistributedScanGrowsHidesAndFiltersByAllOfItsSources) {
  const Finding before = divided_sweep(1100).survey().at(0);
  Finding scan = divided_sweep(1200).survey().at(0);
  EXPECT_EQ(scan.subject(), before.subject());
  EXPECT_EQ(Growth::between(before, scan).src.count, 100);
  const Key last = scan.scanners.ranges().back().last;
  const Networks unlisted = Networks::of({}, std::array{last});
  EXPECT_TRUE(Packed::of(scan).has_source_among(unlisted));
  EXPECT_TRUE(Packed::of(scan).shortened().names_any(unlisted));
  ASSERT_TRUE(hide(scan, unlisted));
  EXPECT_EQ(scan.sources, 1199);
  EXPECT_TRUE(hide(scan, networks("10.9.0.0/16")));
  EXPECT_FALSE(hide(scan, networks("0.0.0.0/0")));
}

TEST(Order, AWideScanComesBeforeABeaconAndThatBeforeAResolversCalls) {
  Traffic traffic;
  traffic.add_port_scan(kVictim, 1, 38'234, 0);
  add_timer(traffic, kVictim, ipv4(7), 53, 0, 24);
  for (uint32_t i = 1; i <= 80; ++i)
    add_timer(traffic, ipv4(53), ipv4(mix(i)), 53, 0, i < 4 ? 24 : 6);
  std::vector<Finding> found = traffic.survey();
  std::ranges::sort(found, std::greater(), &Finding::score);
  ASSERT_EQ(found.size(), 5);
  EXPECT_EQ(found[0].kind, Kind::kPortScan);
  EXPECT_THAT(found[1].src, ElementsAre(kVictim));
}

TEST(Order, ANewBeaconComesBeforeOneThatHasAlwaysBeenThere) {
  Traffic traffic;
  add_timer(traffic, ipv4(1), ipv4(2), 443, 0, 720);
  add_timer(traffic, kVictim, ipv4(3), 443, 704, 720);
  SoloTeam team;
  Surveyed surveyed = full_survey(team, traffic.store());
  Precedents().weigh(surveyed.findings, {0, 719 * kHour});
  ASSERT_EQ(surveyed.findings.size(), 2);
  EXPECT_THAT(std::ranges::max(findings_of(surveyed), {}, &Finding::score).src,
              ElementsAre(kVictim));
}

TEST(Order, WhatTheHistoryHasScoresLessThanWhatIsNew) {
  Traffic old;
  Traffic today;
  for (const auto& [traffic, start] : {std::pair(&old, 0), {&today, 168}}) {
    traffic->add_port_scan(kVictim, 1, 1000, start + 3);
    add_timer(*traffic, ipv4(1), ipv4(2), 443, start, start + 24);
  }
  add_timer(today, ipv4(3), ipv4(4), 443, 168, 192);
  // To have used a host is no precedent for a scan of it.
  add_timer(old, ipv4(5), kVictim, 22, 0, 24);
  for (uint64_t port = 1; port <= 100; ++port) today.add(ipv4(5), kVictim, port, 170);

  SoloTeam team;
  Surveyed surveyed = full_survey(team, today.store());
  const KnownTimes times{0, 191 * kHour};
  Precedents precedents;
  int searches = 0;
  for (int i = 0; i < 2; ++i) {
    precedents.look_up(
        surveyed.findings, times, [](tensor::Times) { return 1; },
        [&](tensor::Times, const sealed::Filter&, auto visitor) {
          ++searches;
          visitor(old.entries);
        });
  }
  EXPECT_EQ(searches, 2);  // One for the beacons and one for the scans, and neither again.
  precedents.weigh(surveyed.findings, times);
  ASSERT_EQ(surveyed.findings.size(), 4);
  for (const Finding& it : findings_of(surveyed)) {
    const bool is_usual = it.src[0] == kAttacker || it.src[0] == ipv4(1);
    EXPECT_EQ(it.seen_before.has_value(), is_usual);
    EXPECT_EQ(it.score < 0.5, is_usual);
  }
}

}  // namespace
}  // namespace tidecp::findings

// Scans, beacons, monitors and ordinary use, where one could pass for another or hide it.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "findings/quick/quick_survey.h"
#include "findings/scenes/traffic_test.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kBlock = 0x0a050500;

void sweep(Traffic& traffic, uint32_t first, uint32_t hosts, uint64_t port, uint64_t hours = 1,
           double flows = 1) {
  for (uint32_t host = first; host < first + hosts; ++host) {
    for (uint64_t hour = 0; hour < hours; ++hour)
      traffic.add(kAttacker, ipv4(host), port, hour, flows);
  }
}

std::vector<Kind> kinds_of(const auto& findings) {
  std::vector<Kind> kinds;
  kinds.reserve(findings.size());
  for (const auto& it : findings) kinds.push_back(it.kind);
  return kinds;
}

TEST(Lookalikes, ASteadySweepStaysListedOnAnyPortButThoseOfMonitors) {
  for (const uint64_t port : {21, 80, 443, 502, 5985, 8080, 27017}) {
    Traffic traffic;
    sweep(traffic, kBlock, 100, port, 60, 6);
    EXPECT_THAT(kinds_of(traffic.survey()), ElementsAre(Kind::kHostScan)) << port;
  }
}

TEST(Lookalikes, AMonitorIsKnownInAShortWindow) {
  for (const uint64_t retained : {3, 4, 8, 12}) {
    Traffic traffic;
    sweep(traffic, kBlock, 100, 161, retained, 4);
    EXPECT_THAT(traffic.survey({.retained_bins = retained}), IsEmpty()) << retained;
    traffic = {};
    sweep(traffic, kBlock, 100, 161, 2, 4);
    EXPECT_EQ(traffic.survey({.retained_bins = retained}).size(), 1) << retained;
  }
}

TEST(Lookalikes, LightClientsOfAServiceKeepNoPaceByChance) {
  std::mt19937_64 random(1);
  Traffic traffic;
  for (uint32_t client = 0; client < 1000; ++client) {
    for (uint32_t call = 0; call < 72 * (2 + client % 4); ++call)
      traffic.add(ipv4(mix(client)), ipv4(kBlock + client % 4), 443, random() % 72);
    traffic.add(ipv4(mix(~client)), ipv4(kBlock + client % 4), 443, 0);
  }
  uint64_t callers = 0;
  for (const Finding& it : traffic.survey()) callers += it.sources;
  EXPECT_LE(callers, 5);
}

TEST(Lookalikes, AUsersVisitsDoNotHideALightBeaconToAPopularServer) {
  for (const double visit : {5, 20}) {
    std::mt19937_64 random(1);
    Traffic traffic;
    for (uint32_t server = kBlock; server < kBlock + 40; ++server) {
      for (uint32_t i = 0; i < 100; ++i) traffic.add(ipv4(mix(i)), ipv4(server), 443, i % 96, 9);
      for (uint64_t hour = 0; hour < 96; ++hour)
        traffic.add(ipv4(~server), ipv4(server), 443, hour,
                    4 + random() % 5 + (hour % 12 == 5 ? visit : 0));
    }
    EXPECT_GE(traffic.survey().size(), visit > 5 ? 36 : 32) << visit;
  }
}

TEST(Lookalikes, PollersOfTheirOwnDevicesAreNoDistributedScan) {
  for (const auto [port, hours, flows] :
       {std::array<uint32_t, 3>{161, 24, 2}, {161, 4, 1}, {502, 24, 2}, {443, 24, 3}}) {
    Traffic traffic;
    for (uint32_t i = 0; i < 200 * hours; ++i) {
      const uint32_t poller = i % 200 / 20;
      if (mix(i) % 30 != 0)
        traffic.add(ipv4(poller), ipv4(kBlock + 256 * poller + i % 20), port, i / 200, flows);
    }
    EXPECT_EQ(std::ranges::count(kinds_of(traffic.survey()), Kind::kDistributedScan), 0) << port;
  }
}

TEST(Lookalikes, AKnownGoodScannerMakesNoHostBusy) {
  Traffic traffic;
  for (uint32_t i = 0; i < 200; ++i) {
    for (uint64_t port = 1; port <= 20; ++port) traffic.add(kVictim, ipv4(mix(i)), port, 0);
  }
  const Terms terms{.known_good = KnownGood(Networks::of({}, std::array{kVictim}))};
  tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
  SoloTeam team;
  QuickSurveyor quickly;
  quickly.survey(team, store, store.apply(traffic.entries), {});  // It is not yet known to be good.

  Traffic worm;
  for (uint32_t i = 0; i < 200; ++i) worm.add(kAttacker, ipv4(mix(i)), 445, 1);
  const Surveyed quick = quickly.survey(team, store, store.apply(worm.entries), {}, {}, terms);
  const Surveyed full = DeepSurveyor().survey_all(team, store, {}, terms);
  EXPECT_THAT(kinds_of(quick.findings), ElementsAre(Kind::kHostScan));
  EXPECT_THAT(kinds_of(full.findings), ElementsAre(Kind::kHostScan));
}

TEST(Lookalikes, APortScanLeavesOutThePortsInOrdinaryUse) {
  Traffic traffic;
  for (uint64_t hour = 0; hour < 19; ++hour) {
    traffic.add(kAttacker, kVictim, 443, hour, 400);
    traffic.add(kAttacker, kVictim, 993, hour, 1);
  }
  traffic.add_port_scan(kVictim, 1, 99, 19);
  const Finding scan = traffic.survey().at(0);
  EXPECT_EQ(scan.flows, 99);
  EXPECT_EQ(scan.ports, 99);
  EXPECT_THAT(scan.hours, ElementsAre(Key{0, 19 * uint64_t{3600}}));
}

TEST(Lookalikes, APortScanKeepsThePortsThatItRepeats) {
  Traffic traffic;
  traffic.add_port_scan(kVictim, 1, 1000, 0);
  for (uint64_t hour = 1; hour <= 30; ++hour) traffic.add_port_scan(kVictim, 1, 20, hour);
  EXPECT_EQ(traffic.survey().at(0).flows, 1600);
}

TEST(Lookalikes, OnlyAFibreThatAScanCountsIsNoBeacon) {
  Traffic traffic;
  sweep(traffic, kBlock + 7, 1, 443, 5, 6);
  sweep(traffic, kBlock + 8, 1, 445, 5, 6);
  sweep(traffic, kBlock + 9, 100, 445, 2, 8);
  sweep(traffic, kBlock + 1024, 100, 443, 2, 8);
  const tensor::CellStore store = traffic.store();
  SoloTeam team;
  const Surveyed full = full_survey(team, store);
  ASSERT_THAT(kinds_of(full.findings), ElementsAre(Kind::kHostScan, Kind::kBeacon));
  EXPECT_THAT(full.findings[1].unpack().dst, ElementsAre(ipv4(kBlock + 7)));
  EXPECT_THAT(beacon_survey(team, store, book_of(full)).findings, ElementsAre(full.findings[1]));
}

// After 8 bins the polls of the popular hosts do not count, so the other seven are beacons.
TEST(Lookalikes, ASurveyOfBeaconsAgreesWithAFullOneOnAMonitorOfPopularHosts) {
  for (const uint64_t hours : {8, 50}) {
    Traffic traffic;
    sweep(traffic, kBlock, 10, 161, hours, 12);
    for (uint32_t client = 0; client < 60; ++client)
      traffic.add(ipv4(mix(client)), ipv4(kBlock + client % 3), 443, client % 10);
    traffic.add_calls(kAttacker, kVictim, {12, 12, 12});
    const tensor::CellStore store = traffic.store();
    SoloTeam team;
    DeepSurveyor surveyor;
    const Surveyed full = surveyor.survey_all(team, store, {});
    EXPECT_EQ(full.findings.size(), hours == 8 ? 8 : 1);
    const Book book = book_of(full);
    const Surveyed beacons = beacon_survey(team, store, book, {}, surveyor);
    const Update update = compare(book, beacons);
    EXPECT_EQ(update.put.size(), 0) << hours;
    EXPECT_THAT(update.ended, IsEmpty()) << hours;
    EXPECT_EQ(beacons.findings.at(0).subject().host, kVictim);
  }
}

}  // namespace
}  // namespace tidecp::findings

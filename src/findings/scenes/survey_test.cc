#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "findings/policy.h"
#include "findings/quick/quick_survey.h"
#include "findings/quick/tripwire.h"
#include "findings/rules/beacons.h"
#include "findings/scenes/traffic_test.h"
#include "sealed/test_files.h"
#include "tools/study/thread_team.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Survey, CountsASlowScanExactlyAmongNoise) {
  Traffic traffic;
  traffic.add_noise(1, 50'000, 8);
  EXPECT_THAT(traffic.survey(), IsEmpty());
  for (uint64_t hour = 2; hour < 7; ++hour) traffic.add_port_scan(kVictim, 35 * hour, 40, hour);
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].reason, "Tried 180 ports of one host, up to 40 in a bin.");
  EXPECT_EQ(found[0].subject(), (Subject{Kind::kPortScan, kAttacker, Key()}));
  EXPECT_THAT(found[0].dst, ElementsAre(kVictim));
  EXPECT_EQ(found[0].flows, 200);
  EXPECT_EQ(found[0].hours.size(), 5);
}

TEST(Survey, TakesNoMonitorForAScan) {
  Traffic traffic;
  for (uint32_t host = 0; host < 254; ++host)
    traffic.add(kVictim, ipv4(0x0a010100 + host), 161, 0, 12);
  EXPECT_THAT(traffic.survey(), IsEmpty());
}

TEST(Survey, TakesNeitherARepeatedScanNorAMonitorForManyBeacons) {
  Traffic traffic;
  for (uint32_t i = 0; i < 100; ++i) {
    traffic.add_calls(kAttacker, ipv4(0x0a010100 + i), {6, 6, 6, 6, 6});
    traffic.add_calls(kVictim, ipv4(mix(i)), {12, 12, 12, 12, 12});
    for (uint64_t hour = 0; hour < 5; ++hour) traffic.add(ipv4(1), ipv4(2), i, hour, 6);
  }
  for (uint64_t hour = 0; hour < 5; ++hour) traffic.add(kVictim, ipv4(3), 443, hour, 12);
  std::set<Subject> subjects;
  for (const Finding& it : traffic.survey()) subjects.insert(it.subject());
  EXPECT_THAT(subjects, ElementsAre((Subject{Kind::kPortScan, ipv4(1), Key()}),
                                    (Subject{Kind::kHostScan, kAttacker, Key()}),
                                    (Subject{Kind::kBeacon, ipv4(3), Key{0, 443}})));
}

TEST(Survey, FindsASweepInsideABusySource) {
  Traffic traffic;
  for (uint32_t i = 0; i < 20'000; ++i) traffic.add(kAttacker, ipv4(mix(i)), 443, 0, 1 + i % 5);
  EXPECT_THAT(traffic.survey(), IsEmpty());
  for (uint32_t host = 1; host < 255; ++host)
    traffic.add(kAttacker, ipv4(0x0a010100 + host), 22, 0);
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].kind, Kind::kHostScan);
  EXPECT_EQ(found[0].dst.size(), 254);
  EXPECT_THAT(found[0].port, ElementsAre(Key{0, 22}));
}

TEST(Survey, FindsAScanOfScatteredHosts) {
  Traffic traffic;
  for (uint32_t i = 0; i < 1000; ++i) traffic.add(kAttacker, ipv4(mix(i)), 23, i % 2);
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].destinations, 1000);
}

TEST(Survey, TakesANewClientOfPopularServersForNoScan) {
  Traffic traffic;
  traffic.add_noise(1, 50'000, 8);
  for (uint32_t i = 0; i < 300; ++i) {
    traffic.add(kVictim, ipv4(mix(1000 + i)), 23, 7, 1 + i % 3);
    traffic.add(kAttacker, ipv4(mix(5000 + i)), 23, 7, 1 + i % 3);
    for (uint32_t client = 0; client < 20; ++client)
      traffic.add(ipv4(mix(20 * i + client)), ipv4(mix(1000 + i)), 23, client % 8, 1 + client);
  }
  tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
  SoloTeam team;
  QuickSurveyor quickly;
  // A new cluster's first survey already tells them apart.
  const Surveyed quick = quickly.survey(team, store, store.apply(traffic.entries), {});
  for (const std::vector<Finding>& found : {findings_of(quick), traffic.survey()}) {
    ASSERT_EQ(found.size(), 1);
    EXPECT_THAT(found[0].src, ElementsAre(kAttacker));
  }
}

TEST(Survey, KeepsAScanThatBeganDuringADeepSurvey) {
  Traffic before;
  before.add_calls(kVictim, ipv4(9), {12, 12, 12, 12});
  tensor::CellStore store = before.store();
  SoloTeam team;
  const Surveyed deep = full_survey(team, store);

  Traffic later;
  later.add_port_scan(kVictim, 1, 100, 3);
  QuickSurveyor quickly;
  quickly.note_deep_start();
  const Book book = book_of(quickly.survey(team, store, store.apply(later.entries), {}));
  const Surveyed both = quickly.survey(team, store, {}, book, deep);
  const Update update = compare(book, both);
  EXPECT_TRUE(both.scope.is_full());
  EXPECT_THAT(update.ended, IsEmpty());
  ASSERT_EQ(update.put.size(), 1);
  EXPECT_EQ(update.put[0].finding.kind, Kind::kBeacon);
}

TEST(Survey, JudgesMoreTargetsThanOneMessageHolds) {
  constexpr uint32_t kBeacons = kPolicy.most_targets + 100;
  Traffic traffic;
  for (uint32_t i = 0; i < kBeacons; ++i) traffic.add_calls(ipv4(i), ipv4(mix(i)), {12, 12, 12});
  EXPECT_EQ(traffic.survey().size(), kBeacons);
}

TEST(Survey, ComesBackToSuspectsForWhichItHadNoRoom) {
  constexpr uint32_t kScanners = kPolicy.most_tripped + 500;
  Traffic traffic;
  for (uint32_t source = 1; source <= kScanners; ++source) {
    for (uint64_t port = 1; port <= 64; ++port) traffic.add(ipv4(source), kVictim, port, 0);
  }
  tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
  const tensor::Cells changes = store.apply(traffic.entries);
  SoloTeam team;
  QuickSurveyor surveyor;
  EXPECT_EQ(surveyor.survey(team, store, changes, {}).findings.size(), kPolicy.most_tripped);
  EXPECT_TRUE(surveyor.has_suspects_left());
  EXPECT_EQ(surveyor.survey(team, store, {}, {}).findings.size(), 500);
  EXPECT_FALSE(surveyor.has_suspects_left());
}

TEST(Survey, NamesTheScansThatItHasNoRoomToReport) {
  Scans scans;
  Finding scan{.dst = {kVictim}, .port = {{}}, .hours = {{}}};
  for (uint32_t i = 0; i <= 2 * kPolicy.most_current; ++i) {
    scan.src = {i == 0 ? host_at("small", 1) : ipv4(i)};
    scan.score = i == 0 ? 0 : 1;
    scans.add({{Packed::of(scan)}});
  }
  EXPECT_EQ(scans.found.size(), kPolicy.most_current);
  EXPECT_EQ(scans.crowded_out.size(), kPolicy.most_current + 1);
  EXPECT_EQ(scans.found.back().subject().host, host_at("small", 1));
}

TEST(Survey, CountsEveryListedScanAgainInTurn) {
  Traffic traffic;
  for (uint32_t source = 1; source <= kPolicy.most_recounted + 10; ++source) {
    for (uint64_t port = 1; port <= 20; ++port) traffic.add(ipv4(source), kVictim, port, 0);
  }
  SoloTeam team;
  Book book = book_of(full_survey(team, traffic.store()));
  const tensor::CellStore empty = Traffic().store();
  const Surveyed beacons = beacon_survey(team, empty, book);
  QuickSurveyor surveyor;
  for (const size_t left : {10, 0}) {
    book.apply(compare(book, surveyor.survey(team, empty, {}, book, beacons)), 2);
    EXPECT_EQ(book.current_count(), left);
  }
}

TEST(Survey, FindsABeaconThatBeganInMidBinByItsFourth) {
  Traffic traffic;
  traffic.add_calls(kVictim, kAttacker, {4, 13, 11, 9});
  traffic.add_calls(ipv4(4), ipv4(5), {1, 20, 20, 1});
  traffic.add_calls(ipv4(6), ipv4(7), {1, 20, 20});
  traffic.add_calls(ipv4(2), ipv4(3), {4, 30, 11, 60, 2});
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].subject(), (Subject{Kind::kBeacon, kAttacker, Key{0, 8443}}));
}

TEST(Survey, KeepsABeaconWhileItsLastBinFills) {
  Traffic traffic;
  traffic.add_calls(kVictim, kAttacker, {4, 13, 11, 12, 1});
  EXPECT_EQ(traffic.survey().size(), 1);
}

TEST(Survey, TakesHalfADayOfPollsForAMonitorButNotARepeatedScan) {
  Traffic traffic;
  for (uint32_t host = 0; host < 100; ++host) {
    for (uint64_t hour = 0; hour < 12; ++hour) {
      traffic.add(kVictim, ipv4(0x0a010100 + host), 161, hour, 6);
      traffic.add(kAttacker, ipv4(0x0a010200 + host), 161, hour, 2);
    }
  }
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 1);
  EXPECT_THAT(found[0].src, ElementsAre(kAttacker));
}

TEST(Survey, NeverTakesAWormForAMonitor) {
  Traffic traffic;
  for (uint32_t host = 0; host < 100; ++host) {
    for (uint64_t hour = 0; hour < 20; ++hour)
      traffic.add(kAttacker, ipv4(0x0a010100 + host), 445, hour, 4);
  }
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].kind, Kind::kHostScan);
}

TEST(Survey, KnowsAMonitorOneOfWhoseHostsIsKnownGood) {
  Traffic traffic;
  for (uint32_t i = 0; i < 8 * 3; ++i)
    traffic.add(kAttacker, ipv4(0x0a010100 + i % 8), 161, i / 8, 12);
  SoloTeam team;
  const Terms terms{.known_good = KnownGood(Networks::of({}, std::array{ipv4(0x0a010100)}))};
  EXPECT_THAT(DeepSurveyor().survey_all(team, traffic.store(), {}, terms).findings, IsEmpty());
}

TEST(Survey, CountsKnownGoodSourcesForNothing) {
  Traffic traffic;
  traffic.add_calls(ipv4(1), kVictim, {12, 12, 12});
  traffic.add_port_scan(kVictim, 1, 100, 0);
  SoloTeam team;
  const Terms terms{.known_good = KnownGood(Networks::of({}, std::array{kAttacker}))};
  for (const Surveyed& surveyed : {DeepSurveyor().survey_all(team, traffic.store(), {}, terms),
                                   beacon_survey(team, traffic.store(), {}, terms)}) {
    ASSERT_EQ(surveyed.findings.size(), 1);
    EXPECT_EQ(surveyed.findings[0].kind, Kind::kBeacon);
  }
}

TEST(Survey, KeepsABeaconWhoseOnlyCallerLeftIsOneOfTheWeakest) {
  Traffic traffic;
  for (uint32_t i = 0; i < kPolicy.kept_callers + 10; ++i)
    traffic.add_calls(ipv4(0x0a080000 + i), kVictim, {12, 12, 12});
  traffic.add_calls(kAttacker, kVictim, {10, 10, 10});
  const Finding beacon = traffic.survey().at(0);
  EXPECT_EQ(beacon.flows, 36 * (kPolicy.kept_callers + 10) + 30);
  EXPECT_TRUE(Packed::of(beacon).names_any(Networks::of({}, std::array{kAttacker})));
  const KeyRange managed = flows::parse_network("10.8.0.0/16").addresses;
  Finding rest = beacon;
  EXPECT_TRUE(hide(rest, Networks::of({managed})));
  rest = beacon;
  EXPECT_FALSE(hide(rest, Networks::of({managed}, std::array{kAttacker})));
}

TEST(Survey, HidesTheComponentWithTheCallerThatMadeIt) {
  Traffic traffic;
  traffic.add_calls(ipv4(1), kVictim, {5000, 5000, 5000});
  traffic.add_calls(ipv4(2), kVictim, {10, 10, 10});
  for (const uint32_t hidden : {1, 2}) {
    Finding beacon = traffic.survey().at(0);
    beacon.components = {7};
    ASSERT_TRUE(hide(beacon, Networks::of({}, std::array{ipv4(hidden)})));
    EXPECT_EQ(beacon.components.empty(), hidden == 1);
  }
}

TEST(Survey, ListsARoughPollerOfAPopularServerOnlyAfterTwoDays) {
  Traffic traffic;
  for (uint32_t i = 0; i < 100; ++i) traffic.add(ipv4(mix(i)), kAttacker, 443, i % 8);
  for (uint64_t hour = 0; hour < 47; ++hour)
    traffic.add(kVictim, kAttacker, 8443, hour, 8 + 4 * (hour % 3));
  EXPECT_THAT(traffic.survey(), IsEmpty());
  traffic.add(kVictim, kAttacker, 8443, 47, 12);
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 1);
  EXPECT_THAT(found[0].reason, testing::HasSubstr("has other callers"));
}

// Tiles are cut at random places, some inside the attacker's slice, and dealt to three members.
TEST(Survey, FindsTheSameHoweverTheCellsAreDivided) {
  Traffic traffic;
  traffic.add_noise(2, 20'000, 8);
  traffic.add_port_scan(kVictim, 1, 300, 3);
  traffic.add_port_scan(ipv4(7), 1, 70, 4);
  for (uint32_t host = 0; host < 1024; ++host)
    traffic.add(kAttacker, ipv4(0x0a040000 + host), 445, 5);
  for (uint32_t bot = 0; bot < 50; ++bot)
    traffic.add_calls(ipv4(100 + bot), ipv4(9), {12, 12, 12, 5});
  const auto sorted = [](std::vector<Finding> found) {
    std::ranges::sort(found, {}, &Finding::subject);
    return found;
  };
  const std::vector<Finding> whole = sorted(traffic.survey());
  ASSERT_EQ(whole.size(), 3);
  EXPECT_EQ(whole[2].src.size(), 50);
  const Book book = book_of({{Packed::of(whole[0])}});

  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    std::set<Position> cuts{0};
    while (cuts.size() < 12) {
      cuts.insert(random() % 2 == 0 ? random() : slice_of(kAttacker).first + uint32_t(random()));
    }
    std::array<std::vector<Range>, 3> ranges;
    for (auto cut = cuts.begin(); cut != cuts.end(); ++cut) {
      const Position end = std::next(cut) == cuts.end() ? 0 : *std::next(cut);
      ranges[random() % 3].push_back({*cut, end - 1});
    }
    study::run_team(3, [&](Team& team) {
      tensor::CellStore store = traffic.store();
      for (uint64_t hour = 0; hour < seed; hour += 2) {
        store.seal(sealed::written(store, {{0, 3600 * hour}, {0, 3600 * (hour + seed % 2)}}, {16}),
                   0);
      }
      store.recut(ranges[team.seat()]);
      const Surveyed full = full_survey(team, store);
      const Surveyed quick = QuickSurveyor().survey(team, store, {}, {});
      const Surveyed beacons = beacon_survey(team, store, book);
      const Surveyed recount = QuickSurveyor().survey(team, store, {}, book, beacons);
      if (!team.is_root()) return;
      EXPECT_EQ(sorted(findings_of(full)), whole) << seed;
      EXPECT_EQ(sorted(findings_of(recount)), whole) << seed;
      EXPECT_THAT(quick.findings, IsEmpty());
    });
  }
}

TEST(Survey, CountsAWideScanAndAHiddenSweepOverManyWorkers) {
  Traffic traffic;
  for (uint32_t host = 0; host < 100; ++host) traffic.add_port_scan(ipv4(mix(host)), 1, 40, 0);
  for (uint32_t i = 0; i < 30'000; ++i) traffic.add(kAttacker, ipv4(mix(~i)), 8000 + i % 60, 0);
  for (uint32_t host = 0; host < 64; ++host)
    traffic.add(kAttacker, ipv4(0x0a010100 + host), 445, 0);
  study::run_team(8, [&](Team& team) {
    tensor::CellStore store = traffic.store();
    std::vector<Range> ranges;
    for (uint64_t tile = team.seat(); tile < 32; tile += team.size()) {
      const Position first = slice_of(kAttacker).first + (tile << 27);
      ranges.push_back({first, first + (1 << 27) - 1});
    }
    store.recut(ranges);
    const std::vector<Finding> found = findings_of(full_survey(team, store));
    if (!team.is_root()) return;
    ASSERT_EQ(found.size(), 2);
    EXPECT_EQ(found[0].flows, 4000);
    EXPECT_EQ(found[1].flows, 64);
  });
}

// A young botnet's destination has many callers that are not steady yet, and must not pass for
// popular.
void expect_botnet_at(uint64_t due_hour, double flows_in_first_bin) {
  SoloTeam team;
  DeepSurveyor surveyor;
  Tripwire tripwire;
  Book book;
  tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
  for (uint64_t hour = 0; hour <= due_hour; ++hour) {
    Traffic traffic;
    for (uint32_t i = 0; i < 100; ++i)
      traffic.add(ipv4(mix(100 * hour + i)), kVictim, 443, hour, 12);
    for (uint32_t bot = 0; bot < 200 && hour >= 4; ++bot)
      traffic.add(ipv4(bot), kAttacker, 443, hour, hour == 4 ? flows_in_first_bin : 12);
    tripwire.watch(store.apply(traffic.entries), store);
    const Surveyed surveyed =
        surveyor.survey_beacons(team, store, book, tripwire.take_destinations());
    EXPECT_EQ(surveyed.findings.size(), hour == due_hour) << hour;
    EXPECT_EQ(surveyed.scope.destinations, std::vector<Key>(hour >= 6, kAttacker)) << hour;
  }
}

TEST(Survey, FindsABotnetThatGrowsUpBetweenSurveysOfBeacons) {
  expect_botnet_at(6, 12);
  expect_botnet_at(7, 5);
}

TEST(Survey, CountsLateRowsAndForgetsExpiredOnes) {
  Traffic traffic;
  traffic.add_port_scan(kVictim, 1, 100, 5);
  tensor::CellStore store = traffic.store();
  Traffic late;
  late.add_port_scan(kVictim, 51, 100, 1);
  store.apply(late.entries);
  SoloTeam team;
  EXPECT_EQ(full_survey(team, store).findings.at(0).unpack().ports, 150);
  store.drop_before({0, 2 * 3600});
  EXPECT_EQ(full_survey(team, store).findings.at(0).unpack().ports, 100);
}

TEST(Tripwire, IsSetOffByEachKindOfScanThoughItComesACellAtATime) {
  const std::array<std::function<void(Traffic&, uint32_t)>, 3> scans{
      [](Traffic& it, uint32_t i) { it.add(kAttacker, kVictim, i % 20, 0); },
      [](Traffic& it, uint32_t i) { it.add(kAttacker, ipv4(0x0a010100 + i % 64), 443, 0); },
      [](Traffic& it, uint32_t i) { it.add(kAttacker, ipv4(mix(i)), 23, 0); }};
  for (const auto& scan : scans) {
    tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
    Tripwire tripwire;
    std::set<Key> tripped;
    for (uint32_t i = 0; i < 500; ++i) {
      Traffic round;
      round.add_noise(i, 20, 1);
      scan(round, i);
      for (const Key source : tripwire.watch(store.apply(round.entries), store))
        tripped.insert(source);
    }
    EXPECT_TRUE(tripped.contains(kAttacker));
    EXPECT_LT(tripped.size(), 10);
  }
}

}  // namespace
}  // namespace tidecp::findings

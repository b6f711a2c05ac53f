// What is listed stays so, whatever traffic follows.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "findings/quick/quick_survey.h"
#include "findings/reach.h"
#include "findings/rules/scans.h"
#include "findings/scenes/traffic_test.h"
#include "tools/study/thread_team.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;

constexpr uint64_t kHour = 3600;
constexpr uint32_t kNetwork = 0x0a040000;

// One member's part of a cluster that surveys after each batch. All have the root's book.
class Watch {
 public:
  explicit Watch(Team& team) : team_(team) {
    const Position middle = slice_of(kAttacker).first + (1U << 31);
    if (team.size() > 1) tiles_ = {team.is_root() ? Range{0, middle - 1} : Range{middle}};
    store_.recut(tiles_);
  }

  void add(const Traffic& traffic) {
    tensor::CellStore own = traffic.store();
    own.recut(tiles_);
    const tensor::Cells changes = store_.apply(own.cells().entries());
    const Terms terms{now.known_good};
    record(quickly_.survey(team_, store_, changes, book, beacon_survey(team_, store_, book, terms),
                           terms));
    record(deeply_.survey_all(team_, store_, book, terms, &changes));
  }

  void put(const Packed& finding) { book.apply({.put = {{finding}}}, ++version_); }

  void expire_before(uint64_t hour, const Traffic& with = {}) {
    now.window_start = {0, hour * kHour};
    store_.drop_before(now.window_start);
    add(with);
  }

  // The causes for which the first finding has ended.
  std::vector<Cause> ends() const {
    std::vector<Cause> causes;
    for (const Event& it : book.events().kept().all()) {
      if (it.type == Event::Type::kEnded && it.finding.id == 1) causes.push_back(it.cause);
    }
    return causes;
  }

  Finding first() const { return book.history().find(1)->finding.unpack(); }

  // It must have stayed, below any new scan that meets a rule, and must say why.
  void expect_like(Likeness likeness) const {
    EXPECT_THAT(ends(), ElementsAre());
    EXPECT_EQ(name_of(first().looks_like), name_of(likeness));
    EXPECT_LT(first().score, score_of_scan(kPolicy.ports_of_quiet_source) / 2);
    EXPECT_THAT(first().reason, testing::EndsWith(fmt::format("a {}.", name_of(likeness))));
  }

  Book book;
  Circumstances now;

 private:
  void record(Surveyed surveyed) {
    book.apply(team_.agree(team_.is_root() ? compare(book, std::move(surveyed), now) : Update()),
               ++version_);
  }

  Team& team_;
  std::vector<Range> tiles_{Range()};
  tensor::CellStore store_ = Traffic().store();
  QuickSurveyor quickly_;
  DeepSurveyor deeply_;
  Version version_ = 0;
};

enum class Shape : uint8_t { kFewPorts, kBlock, kScattered, kSharedPorts, kSharedHosts };
constexpr std::array kShapes{Shape::kFewPorts, Shape::kBlock, Shape::kScattered,
                             Shape::kSharedPorts, Shape::kSharedHosts};

Key scanner(uint64_t number) { return {kAttacker.high, kAttacker.low + number % 10}; }

// Tries one of a scan's 200 targets.
void probe(Traffic& traffic, Shape shape, uint32_t target, uint64_t source, uint64_t hour,
           double flows, uint64_t port = 22) {
  switch (shape) {
    case Shape::kFewPorts:
      return traffic.add(kAttacker, kVictim, 1 + target % 25, hour, flows);
    case Shape::kBlock:
      return traffic.add(kAttacker, ipv4(kNetwork + target), port, hour, flows);
    case Shape::kScattered:
      return traffic.add(kAttacker, ipv4(mix(target)), port, hour, flows);
    case Shape::kSharedPorts:
      return traffic.add(ipv4(source % 20), kVictim, target + (target < 150 ? 1 : 1000), hour,
                         flows);
    case Shape::kSharedHosts:
      return traffic.add(scanner(source), ipv4(kNetwork + target), port, hour, flows);
  }
}

Traffic pass(Shape shape, uint64_t hour, double flows = 1, uint64_t port = 22) {
  Traffic traffic;
  for (uint32_t i = 0; i < 200; ++i) probe(traffic, shape, i, i, hour, flows, port);
  return traffic;
}

// Heavy calls of the scan's own targets and of many others, after which it meets no rule.
Traffic cover(Shape shape, uint64_t hour) {
  Traffic traffic = pass(shape, hour, 50);
  for (uint32_t i = 0; i < 1000; ++i) traffic.add(kAttacker, ipv4(mix(~i)), 25, hour, 20);
  return traffic;
}

Traffic anything(Shape shape, uint64_t hour, std::mt19937_64& random) {
  Traffic traffic;
  const uint64_t choice = random() % 4;
  const uint64_t most_flows = std::array{1, 3, 40}[random() % 3];
  for (uint64_t i = 100 + random() % 3000; i > 0; --i) {
    const uint64_t bin = hour + random() % 3;
    const double flows = 1.0 + random() % most_flows;
    const uint32_t target = random() % 200;
    const uint64_t other = random();
    if (choice == 0) probe(traffic, shape, target, other, bin, flows);
    if (choice == 1) traffic.add(kAttacker, ipv4(other), 20 + other % 40, bin, flows);
    if (choice == 2) traffic.add(scanner(target), ipv4(other), 22, bin, flows);
    if (choice == 3) traffic.add(ipv4(other % 40), ipv4(mix(target)), other % 9, bin, flows);
  }
  return traffic;
}

TEST(Held, AScanStaysWhateverTrafficFollows) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    study::run_team(1 + seed % 2, [&](Team& team) {
      std::mt19937_64 random(seed);
      const Shape shape = kShapes[seed % kShapes.size()];
      Watch watch(team);
      watch.add(pass(shape, 2));
      ASSERT_EQ(watch.book.current_count(), 1);
      for (uint64_t step = 0; step < 6; ++step) watch.add(anything(shape, step, random));
      EXPECT_THAT(watch.ends(), ElementsAre()) << seed;
    });
  }
}

// Traffic that concerns only some of a scan's sources or targets, or adds others to them.
Traffic anything_partial(Shape shape, uint64_t hour, std::mt19937_64& random) {
  Traffic traffic;
  const uint64_t choice = random() % 5;
  const uint32_t first = random() % 140;
  const uint32_t count = 1 + random() % std::array{4, 60}[random() % 2];
  if (choice == 0) return anything(shape, hour, random);
  if (choice <= 2) {
    // Lasting calls of most targets would be a monitor's.
    const auto [from, hours] = choice == 1 ? std::pair(first, 1U) : std::pair(first % 40, 50U);
    for (uint32_t i = 0; i < count * hours; ++i)
      probe(traffic, shape, from + i % count, from + i % count, hour + i / count, 50);
  } else if (choice == 3) {
    const Key source = shape == Shape::kSharedPorts ? ipv4(first % 20) : scanner(first);
    for (uint32_t i = 0; i < 700; ++i) traffic.add(source, ipv4(random()), 22, hour, 1 + i % 30);
  } else {
    const uint32_t others = 1000 * (1 + first % 30);
    for (uint32_t i = 0; i < 400; ++i) {
      const Key source = shape < Shape::kSharedPorts ? kAttacker : ipv4(others + i % 25);
      const bool of_ports = shape == Shape::kFewPorts || shape == Shape::kSharedPorts;
      traffic.add(source, of_ports ? kVictim : ipv4(kNetwork + others + i),
                  of_ports ? others + i : 22, hour);
    }
  }
  return traffic;
}

TEST(Held, AScanKeepsItsSourcesAndTargetsWhateverTrafficFollows) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    study::run_team(1 + seed % 2, [&](Team& team) {
      std::mt19937_64 random(seed);
      const Shape shape = kShapes[seed % kShapes.size()];
      Watch watch(team);
      watch.add(pass(shape, 2));
      for (uint64_t step = 0; step < 6; ++step) {
        const Finding before = watch.first();
        watch.add(anything_partial(shape, step, random));
        for (const auto labels_of : {sources_of, destinations_of, ports_of}) {
          EXPECT_EQ(labels_of(watch.first()).left_of(labels_of(before).ranges()).size(), 0)
              << "seed " << seed << ", step " << step;
        }
      }
      EXPECT_THAT(watch.ends(), ElementsAre()) << seed;
    });
  }
}

TEST(Held, ANarrowSweepStaysThroughALongAttackOnSomeOfItsHosts) {
  for (const Shape shape : {Shape::kBlock, Shape::kScattered, Shape::kSharedHosts}) {
    study::run_team(2, [&](Team& team) {
      const uint32_t hosts = shape == Shape::kSharedHosts ? 130 : 70;
      Traffic sweep;
      Traffic attack;
      for (uint32_t i = 0; i < hosts; ++i) probe(sweep, shape, i, i, 0, 1);
      for (uint32_t i = 0; i < 20 * 60; ++i) probe(attack, shape, i % 20, i % 20, i / 20, 50);
      Watch watch(team);
      watch.add(sweep);
      watch.add(attack);
      EXPECT_EQ(watch.first().flows, hosts + 20 * 60 * 50);
      EXPECT_THAT(watch.ends(), ElementsAre());
    });
  }
}

// Tries the same ports of each host.
Traffic grid(uint32_t hosts, uint64_t ports, uint64_t hour, double flows = 1) {
  Traffic traffic;
  for (uint32_t i = 0; i < hosts * ports; ++i)
    traffic.add(kAttacker, ipv4(kNetwork + i % hosts), 22 + i / hosts, hour, flows);
  return traffic;
}

TEST(Held, AScanOfSeveralHostsAndPortsCountsAnAttackOnSomePairs) {
  for (const auto [hosts, ports] : {std::pair(200U, 2U), {4, 100}}) {
    for (const uint64_t hour : {0, 1}) {
      study::run_team(2, [&](Team& team) {
        Watch watch(team);
        watch.add(grid(hosts, ports, 0));
        watch.add(grid(2, 1, hour, 50));
        EXPECT_EQ(watch.first().flows, 500);
        EXPECT_EQ(watch.first().hours.back().low, hour * kHour);
        watch.add(grid(hosts, ports, 2));
        EXPECT_EQ(watch.first().flows, 900);
      });
    }
  }
}

TEST(Held, AScanCountsAnAttackThatComesWithMoreProbes) {
  SoloTeam team;
  Watch watch(team);
  watch.add(grid(200, 2, 0));
  Traffic traffic = grid(200, 2, 1);
  traffic.add(kAttacker, ipv4(kNetwork), 22, 1, 50);
  watch.add(traffic);
  EXPECT_EQ(watch.first().flows, 850);
}

TEST(Held, AScanCountsAnAttackHoweverItsFlowsAreBatched) {
  for (const auto [hosts, ports] : {std::pair(200U, 2U), {4, 100}}) {
    for (const bool comes_at_once : {false, true}) {
      // The attack may share its first bin with the probe, if a survey has seen that alone.
      for (uint64_t hour = comes_at_once ? 1 : 0; hour < 2; ++hour) {
        study::run_team(2, [&](Team& team) {
          Watch watch(team);
          Traffic traffic = grid(hosts, ports, 0);
          if (!comes_at_once) watch.add(std::exchange(traffic, {}));
          traffic.entries.append(grid(hosts, ports, hour).entries);
          traffic.entries.append(grid(2, 1, hour, 50).entries);
          for (const Traffic& it : {traffic, Traffic()}) {
            watch.add(it);
            EXPECT_EQ(watch.first().flows, 900) << hosts << " " << comes_at_once << " " << hour;
          }
        });
      }
    }
  }
}

TEST(Held, AScanCountsAnAttackThatComesWithAnExpiry) {
  SoloTeam team;
  Watch watch(team);
  for (const uint64_t hour : {0, 1}) watch.add(grid(200, 2, hour));
  watch.expire_before(1, grid(2, 1, 1, 50));
  EXPECT_EQ(watch.first().flows, 500);
}

TEST(Held, ACrewCountsAnAttackOnAHostThatAnotherOfItsSourcesHasTried) {
  study::run_team(2, [&](Team& team) {
    Watch watch(team);
    Traffic sweep = pass(Shape::kSharedHosts, 0);
    probe(sweep, Shape::kSharedHosts, 0, 1, 0, 1);
    watch.add(sweep);
    probe(sweep, Shape::kSharedHosts, 0, 0, 0, 50);
    watch.add(sweep);
    EXPECT_EQ(watch.first().flows, 452);
  });
}

TEST(Held, AnAttackInTheBinOfItsProbeCountsUnlessThatIsTheOldest) {
  for (const uint64_t hour : {0, 5}) {
    Traffic traffic;
    traffic.add_noise(1, 1000, 6);
    for (uint32_t i = 0; i < 400; ++i)
      traffic.add(kAttacker, ipv4(0x0a010000 + i / 2), i % 2 == 0 ? 22 : 445, hour);
    traffic.add(kAttacker, ipv4(0x0a010007), 22, hour, 900);
    const std::vector<Finding> found = traffic.survey({.oldest_bin = 0});
    EXPECT_EQ(found.at(0).flows, hour == 0 ? 399 : 1300);
  }
}

TEST(Held, AHeavyCallHidesAProbeOnlyIfItsVictimGotMostPorts) {
  for (const uint64_t ports : {100, 300}) {
    Traffic traffic;
    traffic.add_noise(1, 1000, 6);
    traffic.add_port_scan(kVictim, 1, ports, 5);
    traffic.add_port_scan(ipv4(kNetwork), 1, 500, 5);
    traffic.add(kAttacker, kVictim, 443, 5, 5000);
    EXPECT_EQ(traffic.survey({.oldest_bin = 0}).at(0).flows, ports == 100 ? 600 : 5800);
  }
}

// A survey's copy of the store shares its dictionaries with the live one.
TEST(Held, ASourceThatReachesAnEmptyWorkerDuringASurveyIsNotRead) {
  const Traffic scan = pass(Shape::kBlock, 0);
  study::run_team(2, [&](Team& team) {
    SoloTeam alone;
    const Book book = book_of(full_survey(alone, scan.store()));
    tensor::CellStore live = (team.is_root() ? scan : Traffic()).store();
    const tensor::CellStore copy = live;
    const Terms terms;
    const FibreReader reader(copy, terms);
    BusyHosts busy;
    busy.update(copy, {}, terms);
    live.apply(scan.entries);

    Scans scans;
    Recounts recounts;
    hold_scans(team, {reader, busy}, book, {}, scans, recounts);
    if (team.is_root()) EXPECT_EQ(scans.found.at(0).unpack().flows, 200);
  });
}

TEST(Held, MoreProbesBringNoOrdinaryUseIntoAScan) {
  SoloTeam team;
  Watch watch(team);
  for (uint64_t hour = 0; hour < 2; ++hour) {
    Traffic traffic = grid(200, 2, hour);
    traffic.add(kAttacker, ipv4(kNetwork), 22, hour, 900);
    watch.add(traffic);
  }
  EXPECT_EQ(watch.first().flows, 798);
}

TEST(Held, ExpiryBringsNoOrdinaryUseIntoAScan) {
  SoloTeam team;
  Watch watch(team);
  for (uint64_t hour = 0; hour < 6; ++hour) {
    Traffic traffic = grid(200 - hour, 2, hour);
    traffic.add(kAttacker, ipv4(kNetwork), 22, hour, 900);
    watch.add(traffic);
    if (hour >= 2) watch.expire_before(hour - 1);
    EXPECT_LT(watch.first().flows, 800) << hour;
  }
}

TEST(Held, ASweepOfAMonitoringPortKeepsTheVictimsThatItAttacks) {
  study::run_team(2, [&](Team& team) {
    Watch watch(team);
    watch.add(pass(Shape::kBlock, 0, 1, 161));
    Traffic attack;
    for (uint32_t i = 0; i < 10; ++i) probe(attack, Shape::kBlock, i, i, 1, 50, 161);
    watch.add(attack);
    EXPECT_EQ(watch.first().destinations, 200);
    EXPECT_EQ(watch.first().flows, 700);
  });
}

TEST(Held, ACrewWhoseSharesOverlapKeepsTheVictimsThatItAttacks) {
  study::run_team(2, [&](Team& team) {
    Watch watch(team);
    Traffic sweep = pass(Shape::kSharedHosts, 0, 2);
    Traffic attack;
    for (uint32_t i = 0; i < 10; ++i) {
      probe(sweep, Shape::kSharedHosts, 100 + i, i + 1, 0, 2);
      probe(attack, Shape::kSharedHosts, i, i, 1, 50);
    }
    watch.add(sweep);
    EXPECT_TRUE(watch.first().standing.is_provisional);
    watch.add(attack);
    EXPECT_EQ(watch.first().destinations, 200);
    EXPECT_EQ(watch.first().flows, 920);
  });
}

TEST(Held, ALargeSourceThatSpansWorkersJoinsADistributedScan) {
  // Its parts are small, large, or so large that they are amended.
  for (const uint32_t fibres : {9000, 20'000, 220'000}) {
    study::run_team(2, [&](Team& team) {
      Watch watch(team);
      Traffic traffic;
      for (uint32_t i = 0; i < fibres; ++i) traffic.add(kAttacker, ipv4(mix(i)), 443, 0, 3);
      watch.add(traffic);
      watch.add(pass(Shape::kSharedHosts, 0));
      EXPECT_EQ(watch.first().sources, 10);
      watch.add(pass(Shape::kSharedHosts, 0));
      EXPECT_EQ(watch.first().flows, 400);
    });
  }
}

TEST(Held, ASweepKeepsItsEndInTheNextBlock) {
  SoloTeam team;
  Watch watch(team);
  Traffic sweep;
  Traffic mail;
  for (uint32_t i = 0; i < 280; ++i) {
    probe(sweep, Shape::kBlock, i, 0, 0, 1);
    mail.add(kAttacker, ipv4(mix(i)), 25, 1, 20);
  }
  watch.add(sweep);
  watch.add(mail);
  EXPECT_EQ(watch.first().destinations, 280);
}

TEST(Held, ASecondScanOutlastsTheFirst) {
  for (const Shape shape : kShapes) {
    study::run_team(2, [&](Team& team) {
      const bool is_shared = shape >= Shape::kSharedPorts;
      const auto second = [&](uint64_t hour, double flows) {
        Traffic traffic;
        for (uint32_t i = 0; i < 200; ++i) {
          const Key source = is_shared ? ipv4(100 + i % 10) : kAttacker;
          if (shape == Shape::kFewPorts) {
            traffic.add(source, ipv4(kNetwork), 1 + i % 31, hour, flows);
          } else if (shape == Shape::kSharedPorts) {
            traffic.add(source, kVictim, 2000 + i, hour, flows);
          } else {
            traffic.add(source, ipv4(kNetwork + 1024 + i), 22, hour, flows);
          }
        }
        return traffic;
      };
      const auto with_mail = [](Traffic traffic, uint32_t hour) {
        for (uint32_t i = 0; i < 240 * hour; ++i)
          traffic.add(kAttacker, ipv4(mix(1000 * hour + i)), 25, hour, 20);
        return traffic;
      };
      Watch watch(team);
      watch.add(pass(shape, 0));
      watch.add(with_mail(pass(shape, 1, 50), 1));
      watch.add(second(5, 1));
      watch.add(with_mail(second(6, 50), 6));
      watch.expire_before(5);
      EXPECT_EQ(watch.first().flows, 200 * 51);
      EXPECT_THAT(watch.ends(), ElementsAre());
      watch.expire_before(6);
      EXPECT_THAT(watch.ends(), ElementsAre(Cause::kExpired));
    });
  }
}

TEST(Held, AScannerWhoseShareHasExpiredLeavesThoughItCallsTheVictim) {
  SoloTeam team;
  Watch watch(team);
  Traffic traffic = pass(Shape::kSharedPorts, 1);
  for (uint64_t port = 440; port < 450; ++port) traffic.add(kAttacker, kVictim, port, 0);
  traffic.add(kAttacker, kVictim, 443, 1);
  watch.add(traffic);
  EXPECT_EQ(watch.first().sources, 21);
  watch.expire_before(1);
  EXPECT_EQ(watch.first().sources, 20);
}

TEST(Held, AScanTakesInNoEarlierUseOfItsTargets) {
  SoloTeam team;
  Watch watch(team);
  Traffic use;
  for (uint64_t hour = 0; hour < 20; ++hour) use.add(kAttacker, ipv4(kNetwork), 445, hour, 900);
  watch.add(pass(Shape::kBlock, 15));
  watch.add(use);
  watch.add(pass(Shape::kBlock, 15, 1, 445));
  for (const uint64_t port : {22, 445}) watch.add(pass(Shape::kBlock, 16, 50, port));
  EXPECT_EQ(watch.first().flows, 399 * 51);
}

TEST(Held, AScanIsCountedOnUntilTheBinsThatMetTheRuleExpire) {
  for (const Shape shape : kShapes) {
    study::run_team(2, [&](Team& team) {
      Watch watch(team);
      watch.add(pass(shape, 0));
      watch.add(pass(shape, 1));
      watch.add(cover(shape, 2));
      watch.add(cover(shape, 3));
      EXPECT_EQ(watch.first().flows, 200 * 102);
      watch.expire_before(1);
      EXPECT_EQ(watch.first().flows, 200 * 101);
      EXPECT_THAT(watch.ends(), ElementsAre());
      watch.expire_before(2);
      EXPECT_THAT(watch.ends(), ElementsAre(Cause::kExpired));
    });
  }
}

TEST(Held, AScanEndsOnceItIsKnownToBeGood) {
  const flows::Network all = flows::parse_network("0.0.0.0/0");
  for (const Shape shape : kShapes) {
    for (const KeyRange ports : {KnownGood::kAny, KeyRange{{0, 1}, {0, 150}}}) {
      SoloTeam team;
      Watch watch(team);
      watch.add(pass(shape, 0));
      watch.add(cover(shape, 1));
      watch.now.known_good = KnownGood(std::array{KnownGood::Rule{all, {}, ports}}, test_sites());
      watch.add({});
      EXPECT_THAT(watch.ends(), ElementsAre(Cause::kKnownGood));
    }
  }
}

TEST(Held, AMonitorsFirstRoundStaysWithALowScore) {
  for (const Shape shape : {Shape::kBlock, Shape::kScattered, Shape::kSharedHosts}) {
    for (const auto [port, flows] : {std::pair(161, 4), {22, 12}}) {
      SoloTeam team;
      Watch watch(team);
      watch.add(pass(shape, 0, 1, port));
      for (uint64_t hour = 1; hour <= 12; ++hour) watch.add(pass(shape, hour, flows, port));
      SCOPED_TRACE(port);
      watch.expect_like(Likeness::kMonitor);
      EXPECT_EQ(watch.first().flows, 200 * (1 + 12 * flows));
    }
  }
}

TEST(Held, TheFirstCallsOfClientsStayWithALowScore) {
  for (const Shape shape : {Shape::kScattered, Shape::kSharedHosts}) {
    std::mt19937_64 random(1);
    SoloTeam team;
    Watch watch(team);
    for (uint64_t hour = 0; hour < 8; ++hour) {
      Traffic traffic;
      for (uint32_t i = 0; i < 300; ++i) {
        const uint32_t server = random() % 200;
        probe(traffic, shape, server, i, hour, 1 + i % 3);
        traffic.add(ipv4(random()), ipv4(mix(server)), 22, hour, 20);
      }
      watch.add(traffic);
    }
    watch.expect_like(Likeness::kClient);
  }
}

TEST(Held, AScanWithUnevenCountsStays) {
  SoloTeam team;
  Watch watch(team);
  Traffic traffic;
  for (uint32_t i = 0; i < 200; ++i) probe(traffic, Shape::kScattered, i, i, 0, 1 + i % 3);
  watch.add(traffic);
  watch.add(cover(Shape::kScattered, 1));
  EXPECT_THAT(watch.ends(), ElementsAre());
}

TEST(Held, AScanThatGoesOnAtAMonitorsPaceStays) {
  SoloTeam team;
  Watch watch(team);
  for (uint64_t hour = 0; hour <= 12; ++hour)
    watch.add(pass(Shape::kBlock, hour, hour == 0 ? 1 : 60));
  EXPECT_THAT(watch.ends(), ElementsAre());
}

// A scan with a client's counts, whose source then calls a thousand others as a client does.
void add_client(Watch& watch) {
  Traffic first;
  Traffic later;
  for (uint32_t i = 0; i < 200; ++i) probe(first, Shape::kScattered, i, i, 0, 1 + i % 3);
  for (uint32_t i = 0; i < 1000; ++i) {
    probe(later, Shape::kScattered, 200 + i, i, 1, 1 + i % 3);
    later.add(kAttacker, ipv4(mix(~i)), 25, 1, 20);
  }
  watch.add(first);
  watch.add(later);
}

TEST(Held, AClientGainsNoTargetsUntilItMeetsARuleAgain) {
  SoloTeam team;
  Watch watch(team);
  add_client(watch);
  watch.expect_like(Likeness::kClient);
  EXPECT_EQ(watch.first().destinations, 200);
  watch.add(pass(Shape::kBlock, 2, 1, 445));
  EXPECT_EQ(watch.first().destinations, 400);
  EXPECT_EQ(watch.first().looks_like, Likeness::kNone);
  EXPECT_EQ(watch.first().score, score_of_scan(200));
}

TEST(Held, AScanThatHasRestedCountsEachLaterFlow) {
  study::run_team(2, [&](Team& team) {
    Watch watch(team);
    add_client(watch);
    const double flows = watch.first().flows;
    for (uint32_t target = 0; target < 8; ++target) {
      for (int rest = 0; rest < 2; ++rest) watch.add({});
      Traffic call;
      probe(call, Shape::kScattered, target, 0, 0, 1);
      watch.add(call);
      EXPECT_EQ(watch.first().flows, flows + target + 1);
    }
    watch.expect_like(Likeness::kClient);
    watch.expire_before(1);
    EXPECT_THAT(watch.ends(), ElementsAre(Cause::kExpired));
  });
}

TEST(Held, AScanWithALowScoreHidesNoBeacon) {
  SoloTeam team;
  Watch watch(team);
  add_client(watch);
  Traffic calls;
  for (uint64_t hour = 1; hour < 16; ++hour) probe(calls, Shape::kScattered, 2, 0, hour, 3);
  watch.add(calls);
  watch.expect_like(Likeness::kClient);
  EXPECT_EQ(watch.book.news()[Kind::kBeacon], 1);
  EXPECT_EQ(watch.book.current_count(), 2);
}

TEST(Held, AScanThatLooksOrdinaryEndsByExpiry) {
  SoloTeam team;
  Watch watch(team);
  for (uint64_t hour = 0; hour <= 12; ++hour)
    watch.add(pass(Shape::kBlock, hour, hour == 0 ? 1 : 60));
  watch.expect_like(Likeness::kMonitor);
  watch.expire_before(1);
  EXPECT_THAT(watch.ends(), ElementsAre(Cause::kExpired));
}

TEST(Held, TheFirstCallsOfANightlyJobStayWithALowScore) {
  for (const Shape shape : std::span(kShapes).subspan(1)) {
    // Its first calls may also have a bin to themselves.
    for (const uint64_t delay : {0, 1}) {
      for (const uint32_t least : {shape < Shape::kSharedPorts ? 18 : 6, 30}) {
        study::run_team(2, [&](Team& team) {
          Watch watch(team);
          watch.add(pass(shape, 0));
          for (uint64_t night = 0; night < 2 + delay; ++night) {
            Traffic job;
            for (uint32_t i = 0; i < 200; ++i)
              probe(job, shape, i, i, 24 * night + delay, least + i % 3);
            watch.add(job);
          }
          SCOPED_TRACE(testing::Message() << delay << " " << least);
          watch.expect_like(Likeness::kJob);
        });
      }
    }
  }
}

TEST(Held, AScanThatReturnsOnLaterDaysIsNoJob) {
  for (const Shape shape : kShapes) {
    for (const auto [first, later] : {std::pair(1, 40), {5, 5}}) {
      SoloTeam team;
      Watch watch(team);
      for (uint64_t day = 0; day < 5; ++day)
        watch.add(pass(shape, 24 * day, day == 0 ? first : later));
      EXPECT_EQ(watch.first().flows, 200 * (first + 4 * later));
      EXPECT_EQ(watch.first().weight < 1, watch.first().seen_before.has_value());
      EXPECT_EQ(watch.first().looks_like, Likeness::kNone);
      EXPECT_THAT(watch.ends(), ElementsAre());
    }
  }
}

TEST(Held, ALastingScanOfOneHostsPortsIsNoPolling) {
  for (const double flows : {2, 3, 6}) {
    SoloTeam team;
    Watch watch(team);
    for (uint64_t hour = 0; hour < 56; hour += 4) watch.add(pass(Shape::kSharedPorts, hour, flows));
    EXPECT_THAT(watch.ends(), ElementsAre()) << flows;
    EXPECT_EQ(watch.first().standing.matched_bin.has_value(), flows == 6);
  }
}

// Its bytes end where the standing begins.
Packed without_standing(Finding scan) {
  scan.parts.clear();
  Packed packed = Packed::of(scan);
  scan.standing.is_provisional = !scan.standing.is_provisional;
  const Packed other = Packed::of(scan);
  for (const auto part : {&Packed::summary, &Packed::whole}) {
    const auto bytes = (packed.*part).view();
    packed.*part =
        Blob(Bytes(bytes.begin(), std::ranges::mismatch(bytes, (other.*part).view()).in1));
  }
  return packed;
}

TEST(Held, AScanOfAnEarlierReleaseIsProvisionalUntilItHasMetTodaysRule) {
  for (const Shape shape : {Shape::kFewPorts, Shape::kScattered, Shape::kSharedHosts}) {
    for (const bool meets_rule : {false, true}) {
      SoloTeam team;
      Watch watch(team);
      watch.add(pass(shape, 0));
      watch.put(without_standing(watch.first()));
      if (meets_rule) watch.add({});
      watch.add(cover(shape, 1));
      EXPECT_THAT(watch.ends(), ElementsAre());
      // The first bins of these shares meet the rule at any later survey.
      const bool has_met = meets_rule || shape == Shape::kSharedHosts;
      EXPECT_EQ(watch.first().standing.is_provisional, !has_met);
      EXPECT_EQ(watch.first().looks_like == Likeness::kNone, has_met || shape == Shape::kFewPorts);
    }
  }
}

TEST(Held, ASmallScanAddsToAHeldOne) {
  for (const Shape shape : {Shape::kFewPorts, Shape::kBlock, Shape::kScattered}) {
    for (const uint64_t port : {22, 445}) {
      study::run_team(2, [&](Team& team) {
        Watch watch(team);
        watch.add(pass(shape, 0));
        watch.add(cover(shape, 1));
        Traffic small;
        for (uint32_t i = 0; i < 64; ++i) {
          const bool of_ports = shape == Shape::kFewPorts;
          small.add(kAttacker, ipv4(0x0a090000 + (of_ports ? 0 : i)), port + (of_ports ? i : 0), 2);
        }
        for (const Traffic& traffic : {small, Traffic()}) {
          watch.add(traffic);
          EXPECT_EQ(watch.first().flows, 200 * 51 + 64);
        }
        watch.expire_before(1);
        EXPECT_EQ(watch.first().flows, 200 * 50 + 64);
        watch.expire_before(2);
        EXPECT_EQ(watch.first().flows, 64);
        EXPECT_THAT(watch.ends(), ElementsAre());
      });
    }
  }
}

TEST(Held, AMovingBeaconStaysOneFindingAsItsAddressesBecomeTimers) {
  // The calls of an hour, and those after which it moves on.
  for (const auto [calls, stay] : {std::pair(30U, 30U), {12, 24}, {12, 1}}) {
    study::run_team(2, [&](Team& team) {
      Watch watch(team);
      for (uint32_t hour = 7, call = 0; hour <= 60; ++hour) {
        Traffic traffic;
        for (const uint32_t addresses = hour < 48 ? 4 : 5; call < calls * hour; ++call)
          traffic.add(kAttacker, ipv4(mix(1 + call / stay % addresses)), 443, call / calls);
        watch.add(traffic);
        ASSERT_TRUE(hour >= 48 || watch.book.history().size() == 1) << stay << " " << hour;
      }
      EXPECT_THAT(watch.ends(), ElementsAre()) << stay;
      EXPECT_EQ(watch.first().flows, 60 * calls) << stay;
    });
  }
}

TEST(Held, TwoBeaconsOfOneHostStayApart) {
  SoloTeam team;
  Watch watch(team);
  for (uint64_t hour = 0; hour < 12; ++hour) {
    Traffic traffic;
    for (const uint32_t server : {1, 2})
      traffic.add(kAttacker, ipv4(mix(server)), 443, hour, 12 * server);
    watch.add(traffic);
  }
  EXPECT_EQ(watch.book.current_count(), 2);
  EXPECT_THAT(watch.ends(), ElementsAre());
}

}  // namespace
}  // namespace tidecp::findings

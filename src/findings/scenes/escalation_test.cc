// More attack traffic never takes an attack off the list.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "findings/quick/quick_survey.h"
#include "findings/scenes/traffic_test.h"

namespace tidecp::findings {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kHour = 3600;

bool lists(const Traffic& traffic, Kind kind, Key source) {
  return std::ranges::any_of(traffic.survey(), [&](const Finding& it) {
    return it.kind == kind && std::ranges::count(it.src, source) > 0;
  });
}

// Some sources try the scattered hosts of a numbered list, in so many hours from the first.
struct Scatter {
  uint32_t sources = 1;
  uint64_t list = 0;
  uint32_t hosts = 1100;
  uint64_t port = 445;
  uint64_t hours = 1;
  double flows = 1;
  uint64_t retry_hours = 0;  // It tries each host again after so long, or with 0 never.
  uint32_t first_source = 0;

  void add_to(Traffic& traffic, uint64_t first) const {
    for (uint32_t i = 0; i < sources * hosts; ++i) {
      const Key source{kAttacker.high, kAttacker.low + first_source + i / hosts};
      const Key host = ipv4(mix(list << 16 | i % hosts));
      const uint64_t hour = first + mix(first << 16 | i) % hours;
      traffic.add(source, host, port, hour, flows);
      if (retry_hours > 0) traffic.add(source, host, port, hour + retry_hours, flows);
    }
  }
};

// Sixteen sources share out 256 ports of a host, or so many hosts of a network.
void divide(Traffic& traffic, bool are_hosts, uint32_t first_source, uint64_t hour,
            uint32_t shift = 0) {
  for (uint32_t i = 0; i < 256; ++i) {
    traffic.add(ipv4(first_source + (i + shift) % 16),
                are_hosts ? ipv4(0x0a000000 + 7 * i) : kVictim, are_hosts ? 22 : 1 + i, hour);
  }
}

TEST(Escalation, AScatteredScanStaysWhateverScansFollow) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    std::mt19937_64 random(seed);
    const Scatter first{.port = seed % 4 == 0 ? 443U : 445U, .hours = 1 + seed % 3};
    Traffic traffic;
    first.add_to(traffic, 0);
    for (uint64_t step = 1, hour = 0; step <= 8; ++step) {
      hour += random() % 2 == 0 ? first.hours : 24;
      Scatter next = first;
      switch (random() % 6) {
        case 0:
          next.sources = 12;
          break;
        case 1:
          next.list = step;
          break;
        case 2:
          next.port = 1000 + step;
          break;
        case 3:
          next.hosts = 1 + random() % first.hosts;
          break;
        case 4:
          traffic.add_port_scan(ipv4(mix(step)), 1, 5000, hour);
          break;
        default:
          break;
      }
      next.add_to(traffic, hour);
      ASSERT_TRUE(lists(traffic, Kind::kHostScan, kAttacker))
          << "seed " << seed << ", step " << step;
    }
  }
}

// Each survey begins anew, so the rules alone must list it.
TEST(Escalation, AScatteredScanIsListedAtAnyPaceOnAnyPortsAndInAnyCompany) {
  constexpr std::array<uint64_t, 8> kPorts{21, 23, 53, 80, 123, 443, 3389, 8080};
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    const Scatter first{.hosts = 240,
                        .hours = std::array{1U, 6U, 40U}[random() % 3],
                        .flows = 1.0 + random() % 3,
                        .retry_hours = random() % 3};
    Traffic traffic;
    first.add_to(traffic, 0);
    for (uint32_t step = 1; step <= 4; ++step) {
      const bool are_others = random() % 2 == 0;
      for (uint32_t i = 1, count = 1 + random() % 10; i <= count; ++i) {
        Scatter next = first;
        next.port = random() % 2 == 0 ? kPorts[random() % kPorts.size()] : 1000 + random() % 9000;
        next.first_source = are_others ? 16 * step + i : 0;
        if (are_others && !kPolicy.is_everyday({0, next.port})) next.flows = 1.0 + next.port % 3;
        next.add_to(traffic, 50UL * (16 * step + i));
      }
      ASSERT_TRUE(lists(traffic, Kind::kHostScan, kAttacker))
          << "seed " << seed << ", step " << step;
    }
  }
}

TEST(Escalation, ADistributedScanIsListedThoughItsSharesAreDrawnAnew) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    std::mt19937_64 random(seed);
    const bool are_hosts = seed % 2 == 0;
    const uint64_t sources = 10 + random() % 6;
    const uint64_t hours = 1 + seed % 3;
    std::vector<uint32_t> targets(200 + random() % 400);
    std::iota(targets.begin(), targets.end(), 1);
    Traffic traffic;
    for (uint64_t pass = 0; pass < 16; ++pass) {
      std::ranges::shuffle(targets, random);
      for (uint32_t i = 0; i < targets.size(); ++i) {
        traffic.add(ipv4(1 + i % sources), are_hosts ? ipv4(0x0a000000 + targets[i]) : kVictim,
                    are_hosts ? 22 : targets[i], hours * pass + hours * i / targets.size());
      }
      ASSERT_TRUE(lists(traffic, Kind::kDistributedScan, ipv4(1)))
          << "seed " << seed << ", pass " << pass;
    }
  }
}

TEST(Escalation, ADistributedScanStaysWhateverScansFollow) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed);
    const bool are_hosts = seed % 2 == 0;
    Traffic traffic;
    divide(traffic, are_hosts, 1, 0);
    for (uint32_t step = 1, hour = 0; step <= 12; ++step) {
      hour += random() % 2 == 0 ? 1 : 24;
      if (const uint64_t choice = random() % 4; choice < 3) {
        divide(traffic, are_hosts, choice == 0 ? 100 * step : 1, hour, choice == 1 ? step : 0);
      } else {
        for (uint32_t i = 64 + random() % 2000; i > 0; --i)
          traffic.add(ipv4(mix(step)), are_hosts ? ipv4(0x0a000000 + i) : kVictim,
                      are_hosts ? 22 : i, hour);
      }
      ASSERT_TRUE(lists(traffic, Kind::kDistributedScan, ipv4(1)))
          << "seed " << seed << ", step " << step;
    }
  }
}

TEST(Escalation, RegularClientsNeitherHideNorJoinADistributedScan) {
  Traffic traffic;
  divide(traffic, false, 1, 5);
  for (uint32_t i = 0; i < 24 * 4 * 100; ++i)
    traffic.add(ipv4(1000 + i / 96), kVictim, 440 + i % 4, i / 4 % 24);
  EXPECT_EQ(traffic.survey().at(0).sources, 16);
}

TEST(Escalation, ExpiredClientsHideNoScan) {
  Traffic traffic;
  traffic.add_noise(1, 50'000, 8);
  for (uint32_t i = 0; i < 20 * 300; ++i)
    traffic.add(ipv4(i / 300), ipv4(mix(i % 300)), 443, 0, 20);
  tensor::CellStore store = Traffic().store();
  SoloTeam team;
  QuickSurveyor quickly;
  quickly.survey(team, store, store.apply(traffic.entries), {});
  store.drop_before({0, kHour});
  Traffic scan;
  Scatter{.hosts = 300}.add_to(scan, 7);
  EXPECT_THAT(quickly.survey(team, store, store.apply(scan.entries), {}).findings, SizeIs(1));
}

TEST(Escalation, SitesMakeNoDistributedScanTogether) {
  for (const uint32_t sources : {5, 10}) {
    Traffic traffic;
    for (uint32_t i = 0; i < 15 * sources; ++i) {
      traffic.add(host_at("a", i % sources), kAttacker, 1000 + i, 0);
      traffic.add(host_at("b", i % 5), kAttacker, 2000 + i % 75, 0);
    }
    EXPECT_EQ(lists(traffic, Kind::kDistributedScan, host_at("a", 0)), sources == 10);
    EXPECT_FALSE(lists(traffic, Kind::kDistributedScan, host_at("b", 0)));
  }
}

TEST(Hiding, GivesTheFiguresThatKnownGoodHostsGive) {
  Traffic traffic;
  divide(traffic, false, 0x0a080000, 0);
  for (uint32_t hour = 0; hour < 24; ++hour)
    traffic.add(kVictim, ipv4(0x0a080002 + hour % 6), 443, hour, 6);
  const Networks good = networks("10.8.0.0/30");
  const std::vector<Finding> excused = traffic.survey({.known_good = KnownGood(good)});
  ASSERT_THAT(excused, SizeIs(2));
  const auto figures = [](const Finding& it) {
    return std::tie(it.src, it.dst, it.port, it.hours, it.sources, it.destinations, it.ports,
                    it.flows, it.reason);
  };
  for (size_t i = 0; Finding & hidden : traffic.survey()) {
    ASSERT_TRUE(hide(hidden, good));
    EXPECT_EQ(figures(hidden), figures(excused.at(i++)));
  }
}

TEST(Hiding, NamesEachFigureThatASummaryCannotCorrect) {
  for (const uint32_t callers : {16, 100}) {
    Traffic traffic;
    divide(traffic, false, 0x0a080000, 0);
    for (uint32_t hour = 0; hour < 24; ++hour) {
      traffic.add(kVictim, ipv4(0x0a080002 + hour % 6), 443, hour, 6);
      for (uint32_t i = 0; i < callers; ++i)
        traffic.add(ipv4(0x0a080000 + 3 * i), kAttacker, 443, hour, 12);
    }
    const Networks good = networks("10.8.0.0/30");
    const std::vector<Finding> found = traffic.survey();
    ASSERT_THAT(found, SizeIs(3));
    for (Finding whole : found) {
      Finding summary = Packed::of(whole).shortened().unpack();
      EXPECT_FALSE(unknown_without(whole, good).flows);
      EXPECT_FALSE(unknown_without(summary, networks("10.9.0.0/30")).flows);
      const Unknowns unknown = unknown_without(summary, good);
      ASSERT_TRUE(hide(whole, good) && hide(summary, good));
      EXPECT_EQ(unknown.flows, whole.flows != summary.flows);
      EXPECT_EQ(unknown.targets, whole.ports != summary.ports);
      EXPECT_TRUE(unknown.sources || whole.sources == summary.sources);
      EXPECT_EQ(unknown.sources, whole.sources > kPolicy.summary_labels);
    }
  }
}

TEST(Hiding, AScanThatLosesSomeSourcesEndsAsKnownGood) {
  Traffic traffic;
  for (uint32_t i = 0; i < 160; ++i) traffic.add(ipv4(0x0a080001 + i % 16), kVictim, 1 + i, 0);
  SoloTeam team;
  const Book book = book_of(full_survey(team, traffic.store()));
  const KnownGood good(networks("10.8.0.0/29"));
  ASSERT_THAT(traffic.survey({.known_good = good}), IsEmpty());
  EXPECT_EQ(compare(book, {}, {.oldest_bin = {}, .known_good = good}).ended.at(0).cause,
            Cause::kKnownGood);
}

TEST(Escalation, AMovingBeaconStaysWhenItsSourceScansThousandsOfPorts) {
  Traffic traffic;
  for (uint32_t hour = 0; hour < 24; ++hour)
    traffic.add(kAttacker, ipv4(mix(hour / 2)), 443, hour, 12);
  ASSERT_TRUE(lists(traffic, Kind::kBeacon, kAttacker));
  for (uint64_t hour = 23; hour > 18; --hour) {
    traffic.add_port_scan(kVictim, 1, 10'000, hour);
    EXPECT_TRUE(lists(traffic, Kind::kBeacon, kAttacker)) << hour;
  }
}

TEST(Escalation, AMovingBeaconOfALargeSourceIsListed) {
  Traffic traffic;
  for (uint32_t hour = 0; hour < 24; ++hour)
    traffic.add(kAttacker, ipv4(mix(hour / 2)), 443, hour, 12);
  for (uint32_t i = 0; i < 9000; ++i) traffic.add(kAttacker, ipv4(mix(~i)), 25, i % 24, 20);
  EXPECT_TRUE(lists(traffic, Kind::kBeacon, kAttacker));
}

TEST(Escalation, ADistributedScanIsListedThoughItsSourcesAreLarge) {
  Traffic traffic;
  divide(traffic, true, 1, 0);
  for (uint32_t i = 0; i < 16 * 9000; ++i) traffic.add(ipv4(1 + i % 16), ipv4(mix(i)), 443, 0, 3);
  EXPECT_TRUE(lists(traffic, Kind::kDistributedScan, ipv4(1)));
}

TEST(Escalation, ADistributedScanIsListedThoughItsSourcesUseThousandsOfPorts) {
  Traffic traffic;
  divide(traffic, true, 1, 0);
  for (uint32_t i = 0; i < 16 * 9000; ++i)
    traffic.add(ipv4(1 + i % 16), ipv4(mix(i)), 1024 + i / 16, 0);
  EXPECT_TRUE(lists(traffic, Kind::kDistributedScan, ipv4(1)));
}

TEST(Escalation, ADistributedScanIsListedThoughItsSourcesRepeatThousandsOfPorts) {
  Traffic traffic;
  divide(traffic, true, 1, 0);
  for (uint32_t i = 0; i < 16 * 9000; ++i)
    traffic.add(ipv4(1 + i % 16), ipv4(mix(i)), 1024 + i / 64, 0);
  EXPECT_TRUE(lists(traffic, Kind::kDistributedScan, ipv4(1)));
}

TEST(Escalation, ADistributedScanIsListedOnTheBusyPortOfLargeSources) {
  // Each source's 600 targets are a quarter of its fibres on that port, or one short of it.
  for (const uint32_t others : {1800, 1801}) {
    Traffic traffic;
    for (uint32_t i = 0; i < 8 * 600; ++i)
      traffic.add(ipv4(1 + i % 8), ipv4(0x0a000000 + 7 * i), 22, 0);
    for (uint32_t i = 0; i < 8 * 9000; ++i)
      traffic.add(ipv4(1 + i % 8), ipv4(0x20000000 | mix(i)), i < 8 * others ? 22 : 443, 0, 20);
    EXPECT_EQ(lists(traffic, Kind::kDistributedScan, ipv4(1)), others == 1800);
  }
}

TEST(Escalation, LargeSourcesShareOutThePortsOfAHost) {
  Traffic traffic;
  for (uint32_t i = 0; i < 8 * 400; ++i) traffic.add(ipv4(1 + i % 8), kVictim, 1 + i, 0);
  for (uint32_t i = 0; i < 8 * 9000; ++i) traffic.add(ipv4(1 + i % 8), ipv4(mix(i)), 443, 0, 20);
  EXPECT_TRUE(lists(traffic, Kind::kDistributedScan, ipv4(1)));
}

TEST(Escalation, AScatteredScanStaysWhenItTakesDozensOfPorts) {
  Traffic traffic;
  for (uint64_t port = 1; port <= 24; ++port) Scatter{.port = port}.add_to(traffic, port);
  EXPECT_TRUE(lists(traffic, Kind::kHostScan, kAttacker));
}

TEST(Escalation, APortScanStaysWhenItGoesOnToThePortsOfReplies) {
  for (const uint64_t low_ports : {20, 64, 1024}) {
    Traffic traffic;
    traffic.add_port_scan(kVictim, 1, low_ports, 0);
    traffic.add_port_scan(kVictim, 32'768, 32'768, 1);
    EXPECT_TRUE(lists(traffic, Kind::kPortScan, kAttacker)) << low_ports;
  }
}

TEST(Escalation, ABeaconStaysThroughEveryChangeOfItsPace) {
  constexpr std::array<uint64_t, 8> kMinutes{1, 2, 5, 7, 15, 60, 120, 240};
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    Traffic traffic;
    for (uint32_t i = 0; i < seed % 2 * 100; ++i) traffic.add(ipv4(mix(i)), kAttacker, 443, 0);
    bool was_listed = false;
    for (uint64_t pace = 0, hour = 0; pace < 4; ++pace) {
      const uint64_t period = kMinutes[random() % kMinutes.size()];
      uint64_t minute = 60 * hour;
      for (const uint64_t end = hour + 16 + random() % 24; hour < end; ++hour) {
        for (; minute / 60 == hour; minute += period) traffic.add(kVictim, kAttacker, 443, hour);
        const bool is_listed = lists(traffic, Kind::kBeacon, kVictim);
        ASSERT_GE(is_listed, was_listed) << "seed " << seed << ", hour " << hour;
        was_listed = is_listed;
      }
    }
    EXPECT_TRUE(was_listed) << seed;
  }
}

TEST(Escalation, ALightBeaconStaysThroughShortPaces) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    Traffic traffic;
    for (uint64_t pace = 0, hour = 0; pace < 4; ++pace) {
      const double flows = std::array{1, 4, 12}[(seed + pace * (1 + seed % 2)) % 3];
      for (const uint64_t end = pace == 0 ? 12 : hour + 3 + random() % 4; hour < end; ++hour) {
        traffic.add(kVictim, kAttacker, 443, hour, flows);
        ASSERT_TRUE(hour < 11 || lists(traffic, Kind::kBeacon, kVictim))
            << "seed " << seed << ", hour " << hour;
      }
    }
  }
}

TEST(Escalation, ABeaconStaysAsItTakesUpToTwelveNeighboursInTurn) {
  for (uint32_t addresses = 1; addresses <= 12; ++addresses) {
    Traffic traffic;
    for (uint32_t minute = 0; minute < 24 * 60; ++minute)
      traffic.add(kVictim, ipv4(0xcb007101 + minute % addresses), 443, minute / 60);
    EXPECT_TRUE(lists(traffic, Kind::kBeacon, kVictim)) << addresses;
  }
}

TEST(Escalation, ABeaconThatReturnsKeepsItsIdUnlessItWasSilentForAWindow) {
  const auto calls_from = [](uint64_t first) {
    Traffic traffic;
    for (uint64_t hour = first; hour < first + 8; ++hour)
      traffic.add(kVictim, kAttacker, 443, hour, 3);
    SoloTeam team;
    return full_survey(team, traffic.store());
  };
  const Circumstances now{.retained_seconds = 24 * kHour};
  for (const uint64_t silence : {12, 23, 24}) {
    Book book = book_of(calls_from(0));
    book.apply(compare(book, {}, now), 2);
    const Update update = compare(book, calls_from(8 + silence), now);
    ASSERT_THAT(update.put, SizeIs(1));
    EXPECT_EQ(update.put[0].finding.id != 0, silence < 24) << silence;
  }
}

}  // namespace
}  // namespace tidecp::findings

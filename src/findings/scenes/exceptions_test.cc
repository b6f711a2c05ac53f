// Attacks that meet the manual's rule beside what could excuse them.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "findings/rules/scans.h"
#include "findings/scenes/traffic_test.h"
#include "tools/study/thread_team.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kNetwork = 0x0a070000;
constexpr uint64_t kHour = 3600;

Traffic hours_of(const Traffic& traffic, uint64_t first, uint64_t end) {
  Traffic some;
  const auto& keys = traffic.entries.keys;
  for (size_t i = 0; i < traffic.entries.size(); ++i) {
    if (const uint64_t hour = keys[3][i].low / kHour; first <= hour && hour < end)
      some.add(keys[0][i], keys[1][i], keys[2][i].low, hour, traffic.entries.counts[i]);
  }
  return some;
}

// The scans of a cluster with no history that surveys after every `step` hours. Its window has so
// many, or with 0 all.
std::vector<Finding> scans_after(const Traffic& traffic, uint64_t hours, uint64_t step,
                                 uint64_t window = 0) {
  Book book;
  SoloTeam team;
  for (uint64_t end = step; end <= hours; end += step) {
    const uint64_t first = window == 0 ? 0 : std::max(end, window) - window;
    const tensor::CellStore store = hours_of(traffic, first, end).store();
    const Circumstances now{.window_start = {0, first * kHour},
                            .oldest_bin = {0, first * kHour},
                            .retained_seconds = window * kHour,
                            .recalls_routines = window != 0};
    const auto update = [&] {
      return compare(book, DeepSurveyor().survey_all(team, store, book), now);
    };
    book.apply(update(), end);
    EXPECT_THAT(update().ended, IsEmpty());
  }
  std::vector<Finding> scans;
  for (const Packed& it : book.current()) {
    if (it.kind != Kind::kBeacon) scans.push_back(it.unpack());
  }
  return scans;
}

void sweep(Traffic& traffic, uint32_t block, uint64_t port, uint64_t hour) {
  for (uint32_t i = 1; i < 255; ++i)
    traffic.add(kAttacker, ipv4(kNetwork + 256 * block + i), port, hour);
}

TEST(Batches, AScanAndTheGuessesAfterItAreListedAlikeHoweverTheyAreCut) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed);
    const bool is_scattered = seed % 3 == 1;
    const uint32_t sources = seed % 3 == 2 ? 10 : 1;
    const uint32_t hosts = 140 + random() % 110;
    const uint32_t attacked = seed % 2 == 0 ? hosts : random() % hosts;
    Traffic traffic;
    traffic.add(kVictim, kAttacker, 443, 0);
    double flows = hosts;
    for (uint32_t i = 0; i < hosts; ++i) {
      const Key source = ipv4(1 + i % sources);
      const Key host = ipv4(is_scattered ? mix(i) : kNetwork + i);
      traffic.add(source, host, 22, 1);
      const double guesses = 30 + random() % 100;
      if (i >= attacked) continue;
      traffic.add(source, host, 22, 2 + random() % 6, guesses);
      flows += guesses;
    }
    for (const uint64_t step : {1, 4, 8}) {
      const std::vector<Finding> scans = scans_after(traffic, 8, step);
      ASSERT_EQ(scans.size(), 1) << "seed " << seed << ", step " << step;
      EXPECT_EQ(scans[0].destinations, hosts) << "seed " << seed << ", step " << step;
      EXPECT_EQ(scans[0].flows, flows) << "seed " << seed << ", step " << step;
      EXPECT_EQ(scans[0].score, score_of_scan(hosts)) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(Batches, AListedScanGainsABlockThatCameWithItsGuesses) {
  Traffic traffic;
  sweep(traffic, 0, 22, 0);
  sweep(traffic, 9, 22, 4);
  for (uint32_t i = 1; i < 255; ++i)
    traffic.add(kAttacker, ipv4(kNetwork + 256 * 9 + i), 22, 6, 40);
  for (const uint64_t step : {1, 4, 8})
    EXPECT_EQ(scans_after(traffic, 8, step).at(0).flows, 254 * 42) << step;
}

TEST(Batches, APollerThatBeganLightlyLooksLikeOneInOneLoadToo) {
  Traffic traffic;
  for (uint32_t i = 0; i < 100 * 16; ++i)
    traffic.add(kAttacker, ipv4(kNetwork + i % 100), 502, i / 100, i < 100 ? 3 : 60);
  for (const uint64_t step : {1, 16})
    EXPECT_EQ(scans_after(traffic, 16, step).at(0).looks_like, Likeness::kMonitor) << step;
}

TEST(Batches, WorkersThatShareASourceListItsSweepAndGuesses) {
  Traffic traffic;
  sweep(traffic, 0, 22, 3);
  for (uint32_t i = 1; i <= 200; ++i) traffic.add(kAttacker, ipv4(kNetwork + i), 22, 6, 40);
  study::run_team(2, [&](Team& team) {
    const Position middle = slice_of(kAttacker).first + (1U << 31);
    tensor::CellStore store = traffic.store();
    store.recut(std::vector{team.is_root() ? Range{0, middle - 1} : Range{middle}});
    const Surveyed surveyed = full_survey(team, store);
    if (team.is_root()) EXPECT_EQ(findings_of(surveyed).at(0).flows, 8254);
  });
}

TEST(HighPorts, AScanOfThemIsListedBelowAnyOther) {
  for (const uint64_t ports : {64, 500, 16'384}) {
    Traffic traffic;
    traffic.add_port_scan(kVictim, 49'152, ports, 0);
    const Finding scan = traffic.survey().at(0);
    EXPECT_EQ(scan.ports, ports);
    EXPECT_LT(scan.score, score_of_scan(kPolicy.ports_of_quiet_source));
    traffic.add_port_scan(ipv4(7), 1, 100, 0);
    EXPECT_EQ(traffic.survey().at(0).destinations, 2);
    EXPECT_FLOAT_EQ(traffic.survey().at(0).score, score_of_scan(100));
  }
}

TEST(Routines, NoneHasTargetsThatItsSourceNeverTried) {
  for (const uint64_t later : {24, 48}) {
    for (const uint64_t spread : {0, 1, 3}) {
      const auto is_routine = [&](auto add, bool swaps) {
        Traffic traffic;
        for (const uint32_t part : {0, 1}) {
          add(traffic, part, part, 2 + part * spread);
          add(traffic, part, swaps ? 1 - part : part, 2 + later + part * spread);
        }
        return scans_after(traffic, later + 12, 1, 24).at(0).seen_before.has_value();
      };
      const auto of_blocks = [](Traffic& traffic, uint32_t part, uint32_t aim, uint64_t hour) {
        sweep(traffic, part, 22 + aim, hour);
      };
      const auto of_ports = [](Traffic& traffic, uint32_t part, uint32_t aim, uint64_t hour) {
        traffic.add_port_scan(ipv4(1 + part), 1 + 1024 * aim, 100, hour);
      };
      EXPECT_FALSE(is_routine(of_blocks, true)) << later << " " << spread;
      EXPECT_FALSE(is_routine(of_ports, true)) << later << " " << spread;
      if (spread == 0) EXPECT_TRUE(is_routine(of_blocks, false) && is_routine(of_ports, false));
    }
    for (const uint64_t shift : {0, 10, 20, 4000}) {
      Traffic traffic;
      traffic.add_port_scan(kVictim, 1024, 60, 2);
      traffic.add_port_scan(kVictim, 1024 + shift, 60, 2 + later);
      EXPECT_EQ(scans_after(traffic, later + 6, 1, 24).at(0).seen_before.has_value(), shift <= 15);
    }
  }
}

TEST(Routines, ADistributedScanIsOneUntilItHasNewTargetsOrSources) {
  for (const uint64_t window : {0, 24, 72}) {
    for (const bool redraws : {false, true}) {
      const auto last_night = [&](uint32_t first_source, uint32_t first_port) {
        Traffic traffic;
        for (uint32_t i = 0; i < 4 * 400; ++i) {
          const uint32_t night = i / 400;
          traffic.add(ipv4((night == 3 ? first_source : 1) + (i + (redraws ? night : 0)) % 40),
                      kVictim, (night == 3 ? first_port : 1000) + i % 400, 24 * night + 2);
        }
        return scans_after(traffic, 78, 6, window).at(0);
      };
      EXPECT_LT(last_night(1, 1000).score, 0.2) << window << " " << redraws;
      EXPECT_FALSE(last_night(1, 1080).seen_before) << window << " " << redraws;
      EXPECT_FALSE(last_night(100, 1000).seen_before) << window << " " << redraws;
    }
  }
}

std::vector<Key> beacon_addresses(const Traffic& traffic) {
  std::vector<Key> addresses;
  for (const Finding& it : traffic.survey()) {
    if (it.kind == Kind::kBeacon) std::ranges::copy(it.dst, std::back_inserter(addresses));
  }
  return addresses;
}

TEST(Beacons, AWormsControllerIsOneOnAScannedPortOrHost) {
  for (const double flows : {1, 6}) {
    Traffic worm;
    Traffic of_ports;
    for (uint32_t i = 0; i < 2200; ++i) worm.add(kAttacker, ipv4(mix(i)), 23, i / 100);
    of_ports.add_port_scan(kVictim, 100, 500, 0);
    for (Traffic* traffic : {&worm, &of_ports}) {
      for (uint64_t hour = 0; hour < 22; ++hour) traffic->add(kAttacker, kVictim, 23, hour, flows);
      EXPECT_THAT(beacon_addresses(*traffic), ElementsAre(kVictim));
    }
  }
}

TEST(Beacons, AMovingOneIsListedAmongHeavierAndSlighterTraffic) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    const uint64_t level = 10 + random() % 20;
    Traffic traffic;
    for (uint64_t call = 0; call < 24 * level; ++call)
      traffic.add(kVictim, ipv4(mix(1 + random() % 6)), 443, call / level);
    for (uint32_t host = 100, end = 100 + seed * seed / 7; host < end; ++host) {
      for (uint64_t left = 1 + seed % 2 * 10; left > 0; --left)
        traffic.add(kVictim, ipv4(mix(host)), 443, random() % 24, 70 + random() % 400);
      for (int i = 0; i < 8; ++i) traffic.add(kVictim, ipv4(mix(~host)), 443, random() % 24);
    }
    const auto is_whole = [&](const Finding& it) {
      return it.destinations == 6 && it.flows == 24.0 * level;
    };
    EXPECT_TRUE(std::ranges::any_of(traffic.survey(), is_whole)) << seed;
  }
}

TEST(Beacons, AnExactSlowOneToAPopularServerIsListedWithinADay) {
  for (const auto& [flows, hours] : {std::pair(1, 18U), {2, 14}, {4, 12}, {8, 12}}) {
    std::mt19937_64 random(flows);
    Traffic traffic;
    for (uint32_t call = 0; call < 2000 * hours * flows; ++call)
      traffic.add(ipv4(mix(call % 2000)), kAttacker, 443, random() % hours);
    for (uint64_t hour = 0; hour < hours; ++hour) traffic.add(kVictim, kAttacker, 443, hour, flows);
    const std::vector<Finding> found = traffic.survey();
    ASSERT_EQ(found.size(), 1) << flows;
    EXPECT_THAT(found[0].src, ElementsAre(kVictim));
  }
}

}  // namespace
}  // namespace tidecp::findings

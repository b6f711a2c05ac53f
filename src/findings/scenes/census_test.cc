// Full surveys that read and send only what a change calls for.

#include <gtest/gtest.h>
#include <malloc.h>

#include "findings/scenes/traffic_test.h"
#include "sealed/test_files.h"
#include "tools/study/thread_team.h"

namespace tidecp::findings {
namespace {

using tensor::CellStore;

constexpr uint64_t kHours = 16;

tensor::Times hour_of(uint64_t hour) { return {{0, 3600 * hour}, {0, 3600 * hour}}; }

std::vector<Finding> sorted(const Surveyed& surveyed) {
  std::vector<Finding> found = findings_of(surveyed);
  std::ranges::sort(found, {}, &Finding::subject);
  return found;
}

// Every member has a part of the attacker's slice.
std::vector<Range> tiles_of(const Team& team) {
  std::set<Position> cuts;
  for (uint64_t i = 0; i < 8; ++i) cuts.insert({i << 61, slice_of(kAttacker).first + (i << 29)});
  std::vector<Range> tiles;
  size_t number = 0;
  for (auto cut = cuts.begin(); cut != cuts.end(); ++cut) {
    const Position end = std::next(cut) == cuts.end() ? 0 : *std::next(cut);
    if (number++ % team.size() == team.seat()) tiles.push_back({*cut, end - 1});
  }
  return tiles;
}

tensor::Cells apply_own(const Traffic& traffic, const Team& team, CellStore& store) {
  CellStore all = traffic.store();
  all.recut(tiles_of(team));
  return store.apply(all.cells().entries());
}

// A little more of each of many activities, which so cross the rules' bars in either direction.
Traffic step_of(uint32_t step) {
  std::mt19937_64 random(step);
  Traffic traffic;
  const uint64_t hour = step % kHours;
  for (uint32_t i = 0; i < 8 && step < kHours; ++i) {
    traffic.add(ipv4(100 + i), ipv4(mix(200 + i / 2)), 443, hour, 12);
    traffic.add(ipv4(90), ipv4(mix(300 + random() % 4)), 443, hour, 2);
  }
  for (uint32_t i = 0; i < 3; ++i)
    traffic.add(ipv4(random()), ipv4(mix(201 + random() % 2)), 80, 0);
  if (step % 7 == 6) traffic.add(ipv4(100 + step / 7), ipv4(mix(200 + step / 14)), 443, 3, 50);
  if (step > 24) traffic.add(ipv4(random()), ipv4(static_cast<uint32_t>(mix(300))), 443, hour);
  for (uint32_t i = 0; i < 8; ++i) {
    traffic.add(kAttacker, kVictim, 8 * step + i, hour);
    traffic.add(ipv4(500 + step), ipv4(7), 8 * step + i, hour);
    traffic.add(ipv4(91), ipv4(0x0a070000 + 8 * step + i), 22, hour);
  }
  // A scattered scan, whose hosts then become busy.
  for (uint32_t i = 0; i < 70 && (step == 2 || step >= 20); ++i)
    traffic.add(ipv4(600 + step), ipv4(mix(7000 + i)), 23, 1, step == 2 ? 1 : 9);
  return traffic;
}

TEST(Census, GivesAfterEachChangeWhatAFreshSurveyGives) {
  for (const size_t members : {1, 3}) {
    study::run_team(members, [&](Team& team) {
      CellStore store = Traffic().store();
      store.recut(tiles_of(team));
      DeepSurveyor surveyor;
      std::set<Kind> kinds;
      for (uint32_t step = 0; step < 40; ++step) {
        const tensor::Cells changes = apply_own(step_of(step), team, store);
        if (step == 36) store.drop_before(hour_of(4).first);
        const std::vector<Finding> found =
            sorted(surveyor.survey_all(team, store, {}, {}, &changes));
        EXPECT_EQ(found, sorted(full_survey(team, store))) << step;
        for (const Finding& it : found) kinds.insert(it.kind);
      }
      EXPECT_EQ(kinds.size(), team.is_root() ? kKindNames.size() : 0);
    });
  }
}

// A proxy reaches two dozen ports of each of many hosts, and scans one.
Traffic busy_day(uint32_t hosts) {
  Traffic traffic;
  traffic.add_noise(1, 50'000, kHours);
  for (uint32_t step = 0; step < 24; ++step) traffic.entries.append(step_of(step).entries);
  for (uint32_t i = 0; i < 24 * hosts; ++i)
    traffic.add(kAttacker, ipv4(mix(~(i / 24))), i % 24, mix(i) % kHours);
  return traffic;
}

TEST(Census, ReadsOnlyAFewPagesOfSealedHoursForASmallChange) {
  Traffic traffic = busy_day(4000);
  const Key harmless_proxy = ipv4(55);
  for (uint32_t i = 0; i < 400'000; ++i)
    traffic.add(harmless_proxy, ipv4(mix(~(i / 100))), i % 13, i % kHours, 1 + mix(i) % 999);
  CellStore store = traffic.store();
  std::vector<std::shared_ptr<sealed::MemoryFile>> files;
  for (uint64_t hour = 0; hour < kHours; ++hour) {
    const auto& file = files.emplace_back(std::make_shared<sealed::MemoryFile>());
    const sealed::Identity identity = write_file(*file, store, hour_of(hour), {128});
    store.seal(std::make_shared<sealed::Reader>(file, identity), 0);
  }
  const auto take_read_bytes = [&] {
    uint64_t bytes = 0;
    for (const auto& file : files) bytes += file->read_bytes.exchange(0);
    return bytes;
  };
  SoloTeam team;
  DeepSurveyor surveyor;
  take_read_bytes();
  const Surveyed in_pieces = surveyor.survey_all(team, store, {}, {.piece_cells = 5000});
  const uint64_t all = take_read_bytes();
  Traffic late;
  late.add(ipv4(static_cast<uint32_t>(mix(1))), ipv4(static_cast<uint32_t>(mix(1001))), 443, 2);
  const tensor::Cells changes = store.apply(late.entries, 1);
  take_read_bytes();
  EXPECT_EQ(sorted(surveyor.survey_all(team, store, {}, {}, &changes)), sorted(in_pieces));
  EXPECT_LT(take_read_bytes(), all / 50);
  EXPECT_EQ(sorted(in_pieces), sorted(full_survey(team, traffic.store())));

  auto bytes_for_proxy = [&, stamp = 1](uint64_t least_amended_cells) mutable {
    Traffic one;
    one.add(harmless_proxy, ipv4(77), 443, 2);
    const tensor::Cells more = store.apply(one.entries, ++stamp);
    take_read_bytes();
    surveyor.survey_all(team, store, {},
                        {.piece_cells = 5000, .least_amended_cells = least_amended_cells}, &more);
    return take_read_bytes();
  };
  EXPECT_LT(2 * bytes_for_proxy(0), bytes_for_proxy(UINT64_MAX));
}

// Each activity of the proxy crosses its rule's bar at some step.
Traffic proxy_step(uint32_t step) {
  Traffic traffic;
  const uint64_t hour = step % kHours;
  traffic.add(kAttacker, ipv4(77), 443, hour, 12);
  traffic.add(kAttacker, ipv4(static_cast<uint32_t>(mix(1001))), 8443, hour, 12);
  traffic.add(kAttacker, ipv4(mix(9000 + step % 3)), 4443, hour, 12);
  for (uint32_t i = 0; i < 4; ++i) {
    traffic.add(kAttacker, ipv4(mix(~(step % 2))), 1000 + 4 * step + i, hour);
    traffic.add(kAttacker, ipv4(88), 4 * step + i, 5);
    traffic.add(kAttacker, ipv4(0x0a090000 + 4 * step + i), 22, hour);
  }
  return traffic;
}

TEST(Census, AmendsALargeSourceToWhatAFreshSurveyGives) {
  const Terms terms{.least_amended_cells = 0};
  for (const size_t members : {1, 3}) {
    study::run_team(members, [&, traffic = busy_day(1000)](Team& team) {
      CellStore store = traffic.store();
      store.recut(tiles_of(team));
      for (uint64_t hour = 0; hour < kHours / 2; ++hour)
        store.seal(sealed::written(store, hour_of(hour)), 0);
      DeepSurveyor surveyor;
      for (uint32_t step = 0; step < 24; ++step) {
        const tensor::Cells changes = apply_own(proxy_step(step), team, store);
        const Surveyed amended = surveyor.survey_all(team, store, {}, terms, &changes);
        EXPECT_EQ(sorted(amended), sorted(full_survey(team, store))) << step;
      }
    });
  }
}

// The proxy's hosts have more ports than its victim, but not in one bin.
TEST(Census, FindsTheSameIfASourceHasTooManyNominees) {
  Traffic traffic = busy_day(0);
  for (uint32_t i = 0; i < 60 * 2000; ++i)
    traffic.add(kAttacker, ipv4(mix(~(i / 60))), i % 60, i % kHours);
  traffic.add_port_scan(ipv4(88), 1000, 31, 5);
  for (const size_t members : {1, 3}) {
    study::run_team(members, [&](Team& team) {
      CellStore store = traffic.store();
      store.recut(tiles_of(team));
      DeepSurveyor surveyor;
      for (uint32_t step = 0; step < 3; ++step) {
        Traffic more;
        more.add_port_scan(ipv4(88), 2000, step, 5);
        if (step == 2) more.add_port_scan(ipv4(89), 0, 2000, 6);
        const tensor::Cells changes = apply_own(more, team, store);
        const Terms terms{.memory_bytes = 1 << 20, .most_nominees = 0, .least_amended_cells = 0};
        const auto found = sorted(surveyor.survey_all(team, store, {}, terms, &changes));
        EXPECT_EQ(found, sorted(full_survey(team, store))) << step;
        if (team.is_root()) EXPECT_EQ(found.front().destinations, 1 + step);
      }
    });
  }
}

TEST(Census, FindsTheSameIfThePortsOfASharedSourceAreDealtOut) {
  Traffic traffic = busy_day(1000);
  for (uint32_t step = 0; step < 24; ++step) traffic.entries.append(proxy_step(step).entries);
  for (uint32_t i = 0; i < 200; ++i)
    traffic.add(i < 20 ? kAttacker : ipv4(9000 + i / 20), ipv4(0x0a200000 + 9 * i), 3389, 0);
  Traffic scattered;
  for (uint32_t i = 0; i < 3000; ++i)
    scattered.add(kAttacker, ipv4(mix(i)), i < 2500 ? 23 : 30'000 + i, 0);
  for (const Traffic* it : {&traffic, &scattered}) {
    SoloTeam alone;
    const std::vector<Finding> expected = sorted(full_survey(alone, it->store()));
    ASSERT_FALSE(expected.empty());
    for (const size_t members : {1, 3, 8}) {
      study::run_team(members, [&](Team& team) {
        CellStore store = it->store();
        store.recut(tiles_of(team));
        const Surveyed dealt = DeepSurveyor().survey_all(team, store, {}, {.most_ports_of_all = 0});
        if (team.is_root()) EXPECT_EQ(sorted(dealt), expected) << members;
      });
    }
  }
}

// Each of 64 sources is cut in two, and has too many nominees and ports. Each of the first member's
// destinations has a steady caller, and all members call a thousand others.
TEST(Census, TakesFewStepsHoweverManySourcesAndSuspectsALargeTeamHas) {
  constexpr uint32_t kMembers = 64;
  const auto member = [&](Team& team) {
    Traffic traffic;
    std::vector<Range> tiles;
    for (const size_t half : {0, 1}) {
      const Key source = ipv4(1 + (team.seat() + half) % kMembers);
      const Position first = slice_of(source).first + (half << 31);
      tiles.push_back({first, first + (1U << 31) - 1});
      for (uint32_t i = 0; i < 2000; ++i) traffic.add(source, ipv4(mix(i % 20)), i, 0, 20);
    }
    const Key caller = ipv4(1000 + team.seat());
    tiles.push_back(slice_of(caller));
    for (uint32_t i = 0; i < (team.is_root() ? 60'000 : 1000); ++i)
      traffic.add_calls(caller, ipv4(mix(100 + i)), {12, 12, 12});
    std::ranges::sort(tiles);
    CellStore store = traffic.store();
    store.recut(tiles);
    const Surveyed surveyed =
        DeepSurveyor().survey_all(team, store, {}, {.most_nominees = 0, .most_ports_of_all = 0});
    if (!team.is_root()) return;
    EXPECT_EQ(std::ranges::count(surveyed.findings, Kind::kPortScan, &Packed::kind), kMembers);
  };
  EXPECT_LT(study::run_team(kMembers, member).collectives, 64);
}

TEST(Census, SeesALargeSourceTurnIntoAScatteredScan) {
  Traffic traffic;
  for (uint32_t i = 0; i < 24'000; ++i)
    traffic.add(kAttacker, ipv4(mix(i)), i % 3 == 0 ? 25 : 23, 0, i % 3 == 0 ? 9 : 1);
  SoloTeam team;
  CellStore store = traffic.store();
  store.recut(tiles_of(team));
  DeepSurveyor surveyor;
  for (uint32_t hosts = 24'000; hosts < 33'000;) {
    Traffic more;
    for (int i = 0; i < 100; ++i) more.add(kAttacker, ipv4(mix(hosts++)), 23, 0);
    const tensor::Cells changes = store.apply(more.entries);
    const Surveyed surveyed =
        surveyor.survey_all(team, store, {}, {.least_amended_cells = 0}, &changes);
    EXPECT_EQ(surveyed.findings.size(), hosts >= 32'000) << hosts;
  }
}

TEST(Census, SendsAsLittleForASmallChangeWhateverTheTensor) {
  for (const uint32_t hosts : {1000, 10'000}) {
    const auto bytes_of = [traffic = busy_day(hosts)](uint32_t changes) {
      const auto member = [&](Team& team) {
        CellStore store = traffic.store();
        store.recut(tiles_of(team));
        DeepSurveyor surveyor;
        surveyor.survey_all(team, store, {});
        for (uint32_t step = 0; step < changes; ++step) {
          const tensor::Cells changed = apply_own(step_of(24 + step), team, store);
          surveyor.survey_all(team, store, {}, {}, &changed);
        }
      };
      return study::run_team(4, member).bytes;
    };
    EXPECT_LT(bytes_of(1) - bytes_of(0), 5000) << hosts;
  }
}

TEST(Census, AllGiveUpIfOneIsStoppedAndTheNextSurveyIsWhole) {
  const Traffic traffic = busy_day(100);
  study::run_team(3, [&](Team& team) {
    CellStore store = traffic.store();
    store.recut(tiles_of(team));
    DeepSurveyor surveyor;
    const std::atomic<bool> stop = team.seat() == 1;
    const Surveyed stopped = surveyor.survey_all(team, store, {}, {}, nullptr, &stop);
    const tensor::Cells changes = apply_own(step_of(30), team, store);
    const Surveyed whole = surveyor.survey_all(team, store, {}, {}, &changes);
    EXPECT_EQ(sorted(whole), sorted(full_survey(team, store)));
    EXPECT_FALSE(stopped.scope.is_full());
    EXPECT_TRUE(compare(book_of(whole), stopped).ended.empty());
  });
}

TEST(Census, ReadsAgainTheCluesThatItHasNoMemoryFor) {
  for (const size_t members : {1, 3}) {
    study::run_team(members, [&](Team& team) {
      CellStore store = Traffic().store();
      store.recut(tiles_of(team));
      DeepSurveyor surveyor;
      std::vector<Finding> found;
      for (uint32_t step = 0; step < 20; ++step) {
        const tensor::Cells changes = apply_own(step_of(step), team, store);
        found = sorted(surveyor.survey_all(team, store, {}, {.memory_bytes = 2000}, &changes));
        EXPECT_EQ(found, sorted(full_survey(team, store))) << step;
      }
      if (!team.is_root()) return;
      EXPECT_EQ(std::ranges::count(found, Kind::kDistributedScan, &Finding::kind), 1);
      EXPECT_TRUE(std::ranges::any_of(found, [](const Finding& it) {
        return it.kind == Kind::kBeacon && it.destinations > 1;
      }));
    });
  }
}

// A team of one, which looks at the heap whenever it is sent something.
struct WeighingTeam final : Team {
  WeighingTeam() : Team({0}, 0) {}

  static size_t heap_bytes() {
    const auto heap = mallinfo2();
    return heap.uordblks + heap.hblkhd;
  }

  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override { return outgoing; }
  Bytes reduce(Bytes mine, Merge /*merge*/) override { return broadcast(std::move(mine)); }
  Bytes broadcast(Bytes value) override {
    most = std::max(most, heap_bytes());
    return value;
  }

  size_t before = heap_bytes();
  size_t most = before;
};

// Each source has a share in each of four ports of one network. A scan on a fifth is summed in many
// steps.
TEST(Census, TakesLittleMemoryHoweverManySourcesHaveShares) {
  constexpr uint32_t kSources = 20'000;
  Traffic traffic;
  for (uint32_t i = 0; i < 32 * kSources; ++i)
    traffic.add(ipv4(i / 32), ipv4(0x0b000000 + 2 * (mix(i / 8) % 1000 + 1000 * (i % 8))),
                81 + i / 8 % 4, i % 4);
  for (uint32_t i = 0; i < 32'000; ++i)
    traffic.add(ipv4(i / 8), ipv4(0x0c000000 + 2 * i), 3389, i % 4);
  const CellStore store = traffic.store();
  WeighingTeam team;
  const Terms terms{.memory_bytes = 16 << 20};
  const Surveyed surveyed = DeepSurveyor().survey_all(team, store, {}, terms);
  EXPECT_LT(team.most - team.before, terms.memory_bytes);

  const std::vector<Finding> found = sorted(surveyed);
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].sources, 4000);
  EXPECT_EQ(found[0].destinations, 32'000);
  EXPECT_EQ(found[0].flows, 32'000);
  EXPECT_EQ(shares_of(found[0]).size(), 4000);
}

// The proxy's share of 20 hosts must be a quarter of its fibres on that port.
TEST(Census, AmendsTheShareOfALargeSource) {
  Traffic traffic = busy_day(1000);
  for (uint32_t i = 0; i < 200; ++i)
    traffic.add(i < 20 ? kAttacker : ipv4(9000 + i / 20), ipv4(0x0a200000 + 9 * i), 3389, 0);
  for (const size_t members : {1, 3}) {
    study::run_team(members, [&](Team& team) {
      CellStore store = traffic.store();
      store.recut(tiles_of(team));
      DeepSurveyor surveyor;
      for (uint32_t others = 50; others < 64; ++others) {
        Traffic more;
        for (uint32_t i = 0; i < others; ++i) more.add(kAttacker, ipv4(mix(i + 77)), 3389, 1, 20);
        const tensor::Cells changes = apply_own(more, team, store);
        const auto found =
            sorted(surveyor.survey_all(team, store, {}, {.least_amended_cells = 0}, &changes));
        if (team.is_root()) EXPECT_EQ(found.back().sources, others <= 60 ? 10 : 9) << others;
      }
    });
  }
}

TEST(Census, KeepsApartTwoSourcesOfOneSlice) {
  absl::flat_hash_map<Position, Key> by_slice;
  Key second = ipv4(1);
  while (by_slice.try_emplace(slice_of(second).first, second).second) ++second.low;
  Traffic traffic;
  for (uint32_t i = 0; i < 80'000; ++i) {
    const Key source = i % 2 == 0 ? second : by_slice.at(slice_of(second).first);
    traffic.add(source, kVictim, i / 2, i / 2 % 4);
  }
  CellStore store = traffic.store();
  for (uint64_t hour = 0; hour < 3; ++hour) store.seal(sealed::written(store, hour_of(hour)), 0);
  for (const uint64_t piece_cells : {5000, 500'000}) {
    SoloTeam team;
    const auto found =
        sorted(DeepSurveyor().survey_all(team, store, {}, {.piece_cells = piece_cells}));
    ASSERT_EQ(found.size(), 2);
    for (const Finding& it : found) EXPECT_EQ(it.flows, 40'000);
  }
}

// Each hour has its own twenty clients of one server, and there is one server for all hours.
TEST(BusyHosts, ForgetsExpiredCallersWithoutReadingTheFiles) {
  const Terms terms{.retained_bins = 4, .most_reread_cells = 0};
  CellStore store = Traffic().store();
  BusyHosts busy;
  std::vector<std::shared_ptr<sealed::MemoryFile>> files;
  const auto server_of = [](uint64_t hour) { return ipv4(1000 + hour); };
  for (uint32_t hour = 0; hour < kHours; ++hour) {
    Traffic traffic;
    for (uint32_t i = 0; i < 40; ++i)
      traffic.add(ipv4(40 * hour + i), i % 2 == 0 ? kVictim : server_of(hour), 443, hour, 20);
    // The first server stays known through a caller that makes nobody busy.
    traffic.add(kAttacker, server_of(0), 443, hour);
    const tensor::Cells changes = store.apply(traffic.entries, hour + 1);
    if (hour >= 4) store.drop_before(hour_of(hour - 3).first);
    if (hour % 5 == 0) store.shed_all_dead_labels();
    for (const auto& file : files) file->read_bytes = 0;
    busy.update(store, changes, terms);
    for (const auto& file : files) EXPECT_EQ(file->read_bytes, 0) << hour;

    const auto is_busy = [&](Key host) {
      return busy.contains(store.indexes_of(flows::kDst, std::array{host}).front(), 0);
    };
    EXPECT_TRUE(is_busy(kVictim) && is_busy(server_of(hour))) << hour;
    EXPECT_TRUE(hour == 0 || is_busy(server_of(hour - 1))) << hour;
    EXPECT_EQ(is_busy(server_of(0)), hour < 4) << hour;
    const auto& file = files.emplace_back(std::make_shared<sealed::MemoryFile>());
    const sealed::Identity identity = write_file(*file, store, hour_of(hour), {});
    store.seal(std::make_shared<sealed::Reader>(file, identity), hour + 1);
  }
}

// A service is in use in only one hour. A source tries all of its servers in the last.
TEST(BusyHosts, ClientsCountUntilTheyExpireAndNoLonger) {
  const Terms terms{.retained_bins = 8, .most_reread_cells = 0};
  for (const bool is_shared : {false, true}) {
    for (const uint64_t hour_of_use : {0, 1}) {
      SoloTeam team;
      CellStore store = Traffic().store();
      if (is_shared) store.recut(tiles_of(team));
      BusyHosts busy;
      for (uint32_t hour = 0; hour <= 8; ++hour) {
        Traffic traffic;
        for (uint32_t i = 0; i < 8000; ++i) traffic.add(ipv4(1000 + i), kVictim, 443, hour);
        for (uint32_t i = 0; i < 20 * 300 && hour == hour_of_use; ++i)
          traffic.add(ipv4(i / 300), ipv4(mix(i % 300)), 8443, hour, 20);
        for (uint32_t i = 0; i < 300 && hour == 8; ++i)
          traffic.add(kAttacker, ipv4(mix(i)), 8443, hour, 1 + i % 3);
        const tensor::Cells changes = store.apply(traffic.entries);
        if (hour == 8) store.drop_before(hour_of(1).first);
        busy.update(store, changes, terms);
      }
      DeepSurveyor surveyor;
      surveyor.adopt(busy);
      const auto found = sorted(surveyor.survey_all(team, store, {}, terms));
      EXPECT_EQ(found.size(), hour_of_use == 0) << is_shared;
      EXPECT_EQ(found, sorted(full_survey(team, store))) << is_shared;
    }
  }
}

// Sources with uneven counts try scattered servers, which have few or many clients on some port.
TEST(Census, ScatteredScansDoNotDependOnTheTeam) {
  for (uint32_t seed = 0; seed < 6; ++seed) {
    std::mt19937_64 random(seed);
    Traffic traffic;
    std::set<Key> scanners;
    for (uint32_t i = 0; i < 12; ++i) {
      const Key source = i == seed ? kAttacker : ipv4(0x0b000000 + i);
      const uint64_t port = random() % 3 == 0 ? 9100 : 22;
      const uint64_t port_of_clients = random() % 2 == 0 ? 443 : 22;
      const uint32_t clients = random() % 3 == 0 ? 2 : 16;
      if (clients == 2 || (port == 22 && port_of_clients != 22)) scanners.insert(source);
      for (uint64_t hosts = 70 + random() % 200; hosts > 0; --hosts) {
        const Key host = ipv4(random());
        traffic.add(source, host, port, 3, 1 + random() % 3);
        for (uint32_t client = 0; client < clients; ++client)
          traffic.add(ipv4(random()), host, port_of_clients, random() % kHours, 1 + random() % 30);
      }
    }
    for (const size_t members : {1, 3, 7}) {
      study::run_team(members, [&](Team& team) {
        CellStore store = traffic.store();
        store.recut(tiles_of(team));
        std::set<Key> listed;
        for (const Finding& it : sorted(full_survey(team, store))) listed.insert(it.src.front());
        if (team.is_root()) EXPECT_EQ(listed, scanners) << seed << " on " << members;
      });
    }
  }
}

TEST(Census, FindsTheSureCallersThatItHasNoMemoryFor) {
  Traffic traffic;
  traffic.add_noise(1, 80'000, kHours);
  for (uint32_t i = 0; i < 10 * kHours; ++i)
    traffic.add(ipv4(i / kHours), ipv4(mix(1000 + i / kHours)), 443, i % kHours, 12);
  SoloTeam team;
  const auto found =
      sorted(DeepSurveyor().survey_all(team, traffic.store(), {}, {.memory_bytes = 2000}));
  EXPECT_EQ(found.size(), 10);
  EXPECT_EQ(found, sorted(full_survey(team, traffic.store())));
}

}  // namespace
}  // namespace tidecp::findings

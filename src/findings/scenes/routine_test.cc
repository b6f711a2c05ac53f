#include "findings/rules/routine.h"

#include <gtest/gtest.h>

#include "findings/rules/precedent.h"
#include "findings/scenes/traffic_test.h"

namespace tidecp::findings {
namespace {

constexpr uint64_t kHour = 3600;

// The list of a cluster that keeps a window of cells and no history, and surveys every hour.
Finding last_listed(const Traffic& traffic, uint64_t hours, uint64_t window = 24,
                    bool recalls_routines = true) {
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
    const Key start{0, (std::max(hour + 1, window) - window) * kHour};
    store.drop_before(start);
    SoloTeam team;
    const Circumstances now{.window_start = start,
                            .oldest_bin = start,
                            .retained_seconds = window * kHour,
                            .recalls_routines = recalls_routines};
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

TEST(Routine, AReturnAfterOverEightDaysIsNew) {
  const auto seen_before = [](std::initializer_list<uint64_t> days) {
    Traffic traffic;
    for (const uint64_t day : days) traffic.add_port_scan(kVictim, 1, 100, 24 * day);
    return traffic.survey().at(0).seen_before;
  };
  EXPECT_TRUE(seen_before({1, 9}));
  EXPECT_FALSE(seen_before({1, 10}));
  EXPECT_FALSE(seen_before({1, 2, 3, 60}));
  EXPECT_EQ(seen_before({1, 2, 60, 61}), kHour * 24 * 60);
}

TEST(Routine, AFrequentAuditIsOneUntilItWidens) {
  for (const uint64_t period : {1, 4, 6}) {
    Traffic traffic;
    for (uint64_t hour = 0; hour < 30; hour += period) add_sweep(traffic, 0x0a010000, 445, hour);
    EXPECT_TRUE(traffic.survey().at(0).seen_before) << period;
    add_sweep(traffic, 0x0a011000, 445, 30);
    EXPECT_FALSE(traffic.survey().at(0).seen_before) << period;
  }
}

bool is_audit_routine_after_attack(uint64_t attack_hour, uint32_t hours = 1) {
  Traffic traffic;
  for (const uint64_t hour : {3, 27, 51}) add_sweep(traffic, 0x0a010000, 445, hour);
  for (uint32_t i = 0; i < 250 * hours; ++i)
    traffic.add(kAttacker, ipv4(0x0a500000 + i % 250), 445, attack_hour + i / 250);
  return traffic.survey().at(0).seen_before.has_value();
}

TEST(Routine, ASmallAttackBesideALargeAuditIsNew) {
  for (const uint64_t hour : {51, 55, 65})
    EXPECT_FALSE(is_audit_routine_after_attack(hour)) << hour;
}

TEST(Routine, ASmallAttackStaysNewAfterTheAuditsNextPass) {
  for (const uint64_t hour : {15, 27, 30, 42, 47})
    EXPECT_FALSE(is_audit_routine_after_attack(hour)) << hour;
}

TEST(Routine, ARepeatedAttackStaysNewAfterTheAuditsNextPass) {
  for (const uint32_t hours : {2, 10}) EXPECT_FALSE(is_audit_routine_after_attack(35, hours));
}

TEST(Routine, AnAuditIsOneAgainOnceItsNewHostsAreRepeatedOrOld) {
  const auto audit = [](uint64_t days, std::initializer_list<uint64_t> hours_of_others) {
    Traffic traffic;
    for (uint64_t day = 0; day < days; ++day) add_sweep(traffic, 0x0a010000, 445, 3 + 24 * day);
    for (const uint64_t hour : hours_of_others) {
      for (uint32_t i = 0; i < 250; ++i) traffic.add(kAttacker, ipv4(0x0a500000 + i), 445, hour);
    }
    return traffic;
  };
  EXPECT_TRUE(audit(3, {28, 52}).survey().at(0).seen_before);
  EXPECT_FALSE(audit(8, {42}).survey().at(0).seen_before);
  EXPECT_TRUE(audit(11, {42}).survey().at(0).seen_before);
  EXPECT_TRUE(last_listed(audit(4, {52, 76}), 80).seen_before);
  EXPECT_FALSE(last_listed(audit(4, {42}), 60).seen_before);
  EXPECT_TRUE(last_listed(audit(4, {42}), 80).seen_before);
}

// A nightly audit, whose source also sweeps a further block of the same /16 from each of these
// hours.
Traffic audit_with_attacks(std::initializer_list<uint32_t> hours) {
  Traffic traffic;
  for (uint64_t day = 0; day < 5; ++day) add_sweep(traffic, 0x0a010000, 445, 3 + 24 * day);
  for (const uint32_t hour : hours) {
    for (uint32_t i = 0; i < 250; ++i)
      traffic.add(kAttacker, ipv4(0x0a010000 + 256 * hour + i), 445, hour);
  }
  return traffic;
}

TEST(Routine, TheBookRecallsNoPassForNewHostsInAnAuditsNetwork) {
  const Traffic traffic = audit_with_attacks({64});
  EXPECT_TRUE(last_listed(traffic, 60).seen_before);
  EXPECT_FALSE(last_listed(traffic, 66).seen_before);
  EXPECT_FALSE(last_listed(traffic, 80).seen_before);
  EXPECT_TRUE(last_listed(traffic, 104).seen_before);
}

TEST(Routine, AttacksWithTwoPassesInARowAreNew) {
  EXPECT_FALSE(audit_with_attacks({75, 99}).survey().at(0).seen_before);
}

TEST(Routine, AnAttackWithTheWindowsOldestPassStaysNew) {
  for (const uint32_t hour : {51, 54}) {
    const Traffic traffic = audit_with_attacks({hour});
    EXPECT_FALSE(last_listed(traffic, 80, 48).seen_before) << hour;
    const Finding scan = last_listed(traffic, 104, 72);
    EXPECT_FALSE(scan.seen_before) << hour;
    EXPECT_GT(scan.score, 0.8) << hour;
    EXPECT_FALSE(last_listed(traffic, 104, 72, false).seen_before) << "as with a history";
    EXPECT_TRUE(last_listed(traffic, 110, 48).seen_before) << hour;
  }
}

TEST(Routine, NewHostsOfTheWindowsOldestPassAddUp) {
  Traffic traffic = audit_with_attacks({});
  for (uint32_t i = 0; i < 80; ++i)
    traffic.add(kAttacker, ipv4(0x0a010400 + i), 445, i < 40 ? 51 : 75);
  EXPECT_FALSE(last_listed(traffic, 80, 72).seen_before);
  EXPECT_FALSE(last_listed(traffic, 104, 72).seen_before);
}

TEST(Routine, AnAuditThatGainsLastingHostsEachDayStaysOne) {
  Traffic traffic;
  for (uint32_t day = 0; day < 7; ++day) {
    for (uint32_t i = 0; i < 1024 + 30 * day; ++i)
      traffic.add(kAttacker, ipv4(0x0a010000 + i), 445, 3 + 24 * day);
  }
  for (const uint64_t hours : {104, 128, 152})
    EXPECT_TRUE(last_listed(traffic, hours, 72).seen_before) << hours;
}

TEST(Routine, NewHostsAddUpOverSurveys) {
  Traffic traffic;
  for (uint32_t i = 0; i < 250; ++i) {
    const Key host = ipv4(0x0a010000 + i);
    if (i >= 170) traffic.add(kAttacker, host, 445, 52 + i / 20);
    for (uint64_t day = 0; day < 3 && i < 170; ++day)
      traffic.add(kAttacker, host, 445, 3 + 24 * day);
  }
  EXPECT_FALSE(last_listed(traffic, 70).seen_before);
}

// An audit's guests have the cells of an attack that comes with each pass, so they add up.
TEST(Routine, AnAuditOfHostsThatComeAndGoIsOneUntilTheyAddUpTo64) {
  for (const uint32_t guests : {15, 21, 22, 200}) {
    Traffic traffic;
    for (uint32_t day = 0; day < 5; ++day) {
      for (uint32_t i = 0; i < 4000 + guests; ++i)
        traffic.add(kAttacker, ipv4(0x0a010000 + i + (i < 4000 ? 0 : guests * day)), 445, 24 * day);
      EXPECT_EQ(traffic.survey().at(0).seen_before.has_value(), day > 0 && day * guests < 64)
          << guests << " " << day;
    }
  }
}

TEST(Routine, ADayWithoutGuestsChangesNothing) {
  for (const uint32_t guests : {21, 22}) {
    Traffic traffic;
    for (uint32_t day = 0; day < 5; ++day) {
      for (uint32_t i = 0; i < (day == 2 ? 4000 : 4000 + guests); ++i)
        traffic.add(kAttacker, ipv4(0x0a010000 + i + (i < 4000 ? 0 : guests * day)), 445, 24 * day);
    }
    EXPECT_EQ(traffic.survey().at(0).seen_before.has_value(), 3 * guests < 64);
  }
}

TEST(Routine, TheGuestsOfASlowAuditAddUpWhileTheyAreInTheWindow) {
  for (const uint32_t guests : {63, 64, 80}) {
    Traffic traffic;
    for (uint32_t day = 0; day < 4; ++day) {
      for (uint32_t i = 0; i < 1000 + guests; ++i) {
        traffic.add(kAttacker, ipv4(0x0a010000 + i + (i < 1000 ? 0 : guests * day)), 445,
                    24 * day + i % 4);
      }
    }
    EXPECT_EQ(last_listed(traffic, 80).seen_before.has_value(), guests < 64) << guests;
  }
}

TEST(Routine, AVictimBeyondTheListedOnesIsNew) {
  Traffic traffic;
  for (uint32_t i = 0; i < 300; ++i)
    traffic.add_port_scan(ipv4(0x0a000001 + (i << 8)), 100 * i, 70, 3);
  const Finding before = traffic.survey().at(0);
  traffic.add_port_scan(ipv4(0x0b000001), 1, 64, 3);
  EXPECT_TRUE(keeps_to_targets(before, before));
  EXPECT_FALSE(keeps_to_targets(before, traffic.survey().at(0)));
}

// Whether the history makes the traffic's only finding routine.
bool has_precedent(Precedents& precedents, const Traffic& history, const Traffic& traffic) {
  SoloTeam team;
  Surveyed surveyed = full_survey(team, traffic.store());
  EXPECT_EQ(surveyed.findings.size(), 1);
  const KnownTimes times{0, surveyed.findings.at(0).unpack().hours.back().low};
  precedents.look_up(
      surveyed.findings, times, [&](tensor::Times) { return history.entries.size(); },
      [&](tensor::Times, const sealed::Filter&, auto visitor) { visitor(history.entries); });
  precedents.weigh(surveyed.findings, times);
  return surveyed.findings[0].unpack().seen_before.has_value();
}

TEST(Precedent, HasAllTargetsOfAScanAndIsADayOld) {
  const auto audit = [](uint64_t hour) {
    Traffic traffic;
    add_sweep(traffic, 0x0a010000, 22, hour);
    add_sweep(traffic, 0x0a020000, 445, hour);
    return traffic;
  };
  Precedents precedents;
  EXPECT_FALSE(has_precedent(precedents, audit(100), audit(110)));
  EXPECT_TRUE(has_precedent(precedents, audit(100), audit(148)));
  for (const auto& [network, port] :
       {std::pair(0x0a010400, 22), {0x0a010000, 23}, {0x0a010000, 445}}) {
    Traffic attack = audit(148);
    for (uint32_t i = 0; i < 64; ++i) attack.add(kAttacker, ipv4(network + i), port, 149);
    EXPECT_FALSE(has_precedent(precedents, audit(100), attack)) << port;
    EXPECT_TRUE(has_precedent(precedents, audit(100), audit(148)));
  }
  EXPECT_FALSE(has_precedent(precedents, audit(100), audit(300)));
}

// Two ports, each of which gets 200 of some scattered hosts from these on. A tenth of them are off.
Traffic scattered_audit(uint64_t hour, uint32_t on_first, uint32_t on_second) {
  Traffic traffic;
  for (uint32_t i = 0; i < 200; ++i) {
    if (mix(hour + 1000 * i) % 10 == 0) continue;
    traffic.add(kAttacker, ipv4(mix(on_first + i)), 22, hour);
    traffic.add(kAttacker, ipv4(mix(on_second + i)), 23, hour);
  }
  return traffic;
}

TEST(Precedent, HasTheScatteredHostsOfEachPort) {
  for (uint32_t first = 0; first < 4000; first += 400) {
    for (const bool swaps : {false, true}) {
      Traffic both = scattered_audit(2, first, first + 200);
      const Traffic later =
          scattered_audit(50, first + (swaps ? 200 : 0), first + (swaps ? 0 : 200));
      Precedents precedents;
      EXPECT_EQ(has_precedent(precedents, both, later), !swaps) << first;
      both.entries.append(later.entries);
      EXPECT_EQ(last_listed(both, 51).seen_before.has_value(), !swaps) << first;
    }
  }
}

TEST(Precedent, MayLackAFewHostsOfEachNetwork) {
  const auto audit = [](uint64_t hour, uint32_t hosts, uint32_t absent) {
    Traffic traffic;
    for (uint32_t i = 0; i < 8 * 256; ++i) {
      if (i % 20 != absent && i % 256 < hosts)
        traffic.add(kAttacker, ipv4(0x0a050000 + i), 22, hour);
    }
    return traffic;
  };
  for (const uint32_t hosts : {256, 240, 200, 128}) {
    Precedents precedents;
    EXPECT_EQ(has_precedent(precedents, audit(2, hosts, 0), audit(170, 256, 1)), hosts == 256);
  }
}

TEST(Precedent, HasThePaceOfABeacon) {
  const auto calls = [](uint64_t first, uint64_t end, double flows) {
    Traffic traffic;
    for (uint64_t hour = first; hour < end; ++hour)
      traffic.add(kVictim, kAttacker, 443, hour, flows);
    return traffic;
  };
  const auto is_routine_after = [&](const Traffic& history) {
    Precedents precedents;
    return has_precedent(precedents, history, calls(168, 192, 60));
  };
  EXPECT_TRUE(is_routine_after(calls(0, 24, 58)));
  EXPECT_TRUE(is_routine_after(calls(9, 17, 60)));
  EXPECT_FALSE(is_routine_after(calls(9, 12, 60)));
  EXPECT_FALSE(is_routine_after(calls(0, 24, 2)));
}

}  // namespace
}  // namespace tidecp::findings

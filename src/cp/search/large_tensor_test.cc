
#include "cp/fixtures_test.h"
#include "cp/search/check.h"
#include "cp/search/debt.h"
#include "cp/search/scouts.h"
#include "cp/search/search.h"
#include "cp/search_policy.h"
#include "cp/solve/als.h"
#include "cp/update_policy.h"

namespace tidecp::cp {
namespace {

constexpr uint64_t kClients = 20'000;
constexpr uint64_t kHours = 10;

// A service with many light sources, a scan with many light destinations, and noise.
tensor::Entries large_hour(uint64_t hour) {
  tensor::Entries entries = noise(120'000, hour, 400'000, hour);
  for (uint64_t host = 0; host < kClients; ++host) {
    for (uint64_t server = 0; server < 4; ++server) {
      entries.append({key(host), key(1'000'000 + server), key(443), key(hour)}, 1);
    }
    entries.append({key(2'000'000), key(host), key(22), key(hour)}, 1);
  }
  return entries;
}

tensor::Entries scan(uint64_t source, uint64_t port, uint64_t hosts) {
  tensor::Entries entries(4);
  for (uint64_t host = 0; host < hosts; ++host) {
    entries.append({key(source), key(host), key(port), key(kHours - 1)}, 1);
  }
  return entries;
}

Replay large_tensor(size_t members, int rank = 2) {
  Replay replay(
      {.settings = {.rank = rank}, .values = tensor::Values::kBinary, .members = members});
  for (uint64_t hour = 0; hour < kHours; ++hour) replay.round(large_hour(hour));
  return replay;
}

TEST(Core, IsSmallAndKeepsEachPatternsEnergy) {
  Replay replay = large_tensor(1);
  SoloTeam team;
  const Settings settings{.rank = 2};
  const Summary& summary = replay.summary();
  const CoreTensor core(team, 4, replay.members()[0].store.cells(), core_size(settings, 1, 5000),
                        5);
  const SoloAls als(settings, core.cells(), summary.energy, summary.nonzeros, core.values());
  EXPECT_LT(als.layout().cells().pieces(), summary.nonzeros / 5);

  const Key target = std::ranges::min(als.layout().keys(1));
  const std::array seeds{Seed{Key(), key(1'000'000), key(443), key(0)},
                         Seed{key(2'000'000), target, key(22), key(0)}};
  const Scouts scouts = send_scouts({als.layout(), als.zeros(2).rows, core.weights()}, seeds, 1);
  ASSERT_EQ(scouts.finds.size(), 2);
  EXPECT_NEAR(scouts.finds[0].energy / (4 * kClients * kHours), 1, 0.03);
  EXPECT_NEAR(scouts.finds[1].energy / (kClients * kHours), 1, 0.03);
}

// Each of its labels stands for several that were left out, but none of those has such a cell.
TEST(Core, ALonePatternAmongLightLabelsCountsOnce) {
  const Seed cell{key(1), key(2), key(3), key(4)};
  tensor::Entries entries(4);
  entries.append(std::span(cell).first(4), std::sqrt(9 * 4));
  const SoloAls als({.rank = 1}, tensor::Cells::of(entries, tensor::Values::kCount), 1, 1, {});
  const Scouts scouts =
      send_scouts({als.layout(), als.zeros(1).rows, {{9}, {4}, {1}, {1}}}, {&cell, 1}, 1);
  ASSERT_EQ(scouts.finds.size(), 1);
  EXPECT_NEAR(scouts.finds[0].energy, 1, 0.01);
}

TEST(Core, KeepsALabelThatBecameHeavyLittleByLittle) {
  Replay replay = large_tensor(1);
  SoloTeam team;
  const Replay::Member& member = replay.members()[0];
  const auto weight_by = [&](const Slices& slices) {
    const CoreTensor core(team, 4, member.store.cells(), core_size({.rank = 2}, 1, 500), 1,
                          &slices);
    return core.labels().weight(0, key(3'000'000));
  };
  const Slices outdated(member.store.cells(), key(kHours - 1));
  Slices slices = outdated;
  for (uint64_t port = 0; port < 16; ++port) {
    replay.round(scan(3'000'000, port, 250));
    slices = slices.after(member.recent.back(), member.store.cells());
  }
  EXPECT_NEAR(weight_by(slices), 1, 0.01);
  // It lacks the earlier changes, so the bin is read again.
  EXPECT_NEAR(weight_by(outdated.after(member.recent.back(), member.store.cells())), 1, 0.01);
}

// Pairs of hosts with a few huge counts, beside a weak service that holds the other components.
TEST(LargeTensor, PatternsOfFewLargeCellsGetComponents) {
  constexpr uint64_t kPairs = 4;
  for (const auto [members, hours] : {std::pair<size_t, uint64_t>(1, 1), {3, 4}}) {
    Replay replay({.settings = {.rank = 2 + kPairs}, .members = members});
    for (uint64_t hour = 0; hour < kHours; ++hour) replay.round(large_hour(hour));
    refresh_now(replay);
    tensor::Entries pairs(4);
    for (uint64_t pair = 3'000'000; pair < 3'000'000 + kPairs; ++pair) {
      for (uint64_t hour = 0; hour < hours; ++hour)
        pairs.append({key(pair), key(pair), key(pair), key(hour)}, 1e18);
    }
    replay.ingest(pairs);
    for (uint64_t pair = 3'000'000; pair < 3'000'000 + kPairs; ++pair)
      EXPECT_NEAR(predicted(replay, {key(pair), key(pair), key(pair), key(0)}), std::log(1e18), 1);
  }
}

// Each pair has 1/10,000 of the energy, and together they are nearly a tenth of the fit.
TEST(LargeTensor, ManyLightPatternsGetComponentsIfTheFitIsPoor) {
  constexpr uint64_t kPairs = 14;
  constexpr size_t kNoise = 2'050'000;
  for (const auto [members, with_the_load] : {std::pair<size_t, bool>(1, true), {3, false}}) {
    Replay replay({.settings = {.rank = 2 + kPairs}, .members = members});
    tensor::Entries usual(4);
    for (uint64_t hour = 0; hour < 10; ++hour)
      usual.append(noise(kNoise / 10, hour, 100'000, hour));
    for (uint64_t cell = 0; cell < 30'000; ++cell)
      usual.append(
          {key(200'000 + cell / 100), key(200'000 + cell / 10 % 10), key(0), key(cell % 10)}, 1);
    tensor::Entries pairs(4);
    for (uint64_t pair = 3'000'000; pair < 3'000'000 + kPairs; ++pair) {
      for (uint64_t hour = 0; hour < 10; ++hour)
        pairs.append({key(pair), key(pair), key(pair), key(hour)}, 23);
    }
    replay.load(usual);
    if (!with_the_load) refresh_now(replay);
    replay.ingest(pairs);
    const double best = fit(kNoise * std::pow(std::log(2), 2), replay.summary().energy);
    EXPECT_GE(replay.exact_fit(), kPromisedRatio * best) << with_the_load;
  }
}

// Scouts see few of the light labels, and the sweep must give all of them their rows.
TEST(LargeTensor, ARefreshFitsTheLabelsThatItLeftOut) {
  for (const size_t members : {1, 3}) {
    Replay replay = large_tensor(members);
    refresh_now(replay);
    const Summary& summary = replay.summary();
    const double planted = 5 * kClients * kHours;
    EXPECT_NEAR(fit(summary), fit(summary.energy - planted, summary.energy), 1e-3);
    EXPECT_NEAR(fit(summary), replay.exact_fit(), 1e-4);
    for (uint64_t host = 0; host < 16; ++host) {
      EXPECT_NEAR(predicted(replay, {key(host), key(1'000'000), key(443), key(3)}), 1, 0.01);
      EXPECT_NEAR(predicted(replay, {key(2'000'000), key(host), key(22), key(3)}), 1, 0.01);
    }
  }
}

// The clients and the scan's targets are all the strong hosts, with one server and one scanner.
TEST(Core, HoldsOnlyStrongRowsAndTakesInThoseThatBecomeStrong) {
  Replay replay = large_tensor(1);
  refresh_now(replay);
  SoloTeam team;
  const auto placement = partition::Placement::even(team.members(), 1);
  const Context context{team, placement, {.rank = 2}};
  tensor::CellStore store = replay.members()[0].store;
  tensor::Entries joined(4);
  for (uint64_t hour = 0; hour < kHours; ++hour) {
    joined.append({key(3'000'000), key(1'000'000), key(443), key(hour)}, 1);
  }
  joined.append({key(3'000'001), key(3'000'002), key(7), key(0)}, 1);
  store.apply(joined);

  Als als(context, store.cells());
  Factors model = als.warm_start(replay.members()[0].model);
  const size_t sources = model.rows.core[0]->size();
  EXPECT_NEAR(sources, kClients, 0.05 * kClients);
  EXPECT_LT(model.rows.own[1].rows(), als.layout().keys(1).size() / 2);
  als.sweep(model);
  EXPECT_EQ(model.rows.core[0]->size(), sources);
  als.complete(model);
  const auto is_strong = [&](uint64_t source) {
    const std::span<const Key> keys = als.layout().keys(0);
    return model.rows.core[0]->labels().contains(std::ranges::find(keys, key(source)) -
                                                 keys.begin());
  };
  EXPECT_TRUE(is_strong(3'000'000));
  EXPECT_FALSE(is_strong(3'000'001));
  const auto error_of_inner = [&] {
    const double inner = model.inner;
    als.measure(model);
    return std::abs(inner / model.inner - 1);
  };
  EXPECT_LT(error_of_inner(), 1e-5);
  als.solve_time(model);
  EXPECT_LT(error_of_inner(), 1e-5);
}

TEST(LargeTensor, ARefreshClearsTheUncertaintyBeforeItEnds) {
  Replay replay = large_tensor(1);
  refresh_now(replay);
  Summary& summary = replay.members()[0].model.summary;
  const double exact = replay.exact_fit();
  summary.accounts.now.drift += 0.002 * summary.energy;
  summary.inner -= 0.001 * summary.energy;
  ASSERT_EQ(need(summary), Need::kRefreshSoon);
  ASSERT_GT(exact - fit(summary), 0.001);

  replay.start_refresh();
  EXPECT_LT(uncertainty(summary), 2e-4);
  EXPECT_NEAR(fit(summary), exact, 2e-4);
}

TEST(Look, ClearsNoiseWithNoSweepUntilMuchHasChanged) {
  for (const size_t members : {1, 3}) {
    Replay replay = large_tensor(members);
    refresh_now(replay);
    replay.forget_costs();
    for (uint64_t part = 0; replay.costs().sweeps.calls == 0; ++part) {
      ASSERT_LT(part, 4);
      replay.round(noise(110'000, kHours - 1, 400'000, 100 + part));
      refresh_now(replay);
      EXPECT_EQ(need(replay.summary()), Need::kNothing);
      EXPECT_NEAR(fit(replay.summary()), replay.exact_fit(), 5e-4);
    }
    EXPECT_EQ(replay.costs().looks.calls, 4);  // The last has called for the sweep.
  }
}

TEST(Look, IsEnoughAfterAMemberWasReplaced) {
  Replay replay = large_tensor(3);
  refresh_now(replay);
  replay.forget_costs();
  replay.members()[0].model.watch.reset();
  const Legacy legacy = Legacy::of(replay.members()[1].model);
  for (Replay::Member& member : replay.members()) {
    member.model = regroup(member.model, legacy);
    call_for_sweep(member.model.summary);
  }
  for (const uint64_t probes : {0, 1}) {
    replay.round(noise(1000, kHours - 1, 400'000, 100 + probes));
    refresh_now(replay);
    EXPECT_EQ(replay.costs().looks.calls, 1);
    EXPECT_EQ(replay.costs().probes.calls, probes);
  }
  EXPECT_EQ(replay.costs().sweeps.calls, 0);
}

// The late scan would gain too little for the gate to mind, and little else has changed.
TEST(Look, GivesWayToASweepOnceALateCampaignClearlyLeads) {
  Replay replay = large_tensor(1, 3);
  replay.round(scan(2'000'001, 23, 5000));
  refresh_now(replay);
  replay.forget_costs();
  for (const uint64_t hosts : {5200, 6875}) {
    replay.round(scan(2'000'002, 25, hosts));
    call_for_sweep(replay.members()[0].model.summary);
    refresh_now(replay);
    EXPECT_EQ(replay.costs().sweeps.calls, hosts == 5200 ? 0 : 1);
  }
  EXPECT_EQ(replay.costs().looks.calls, 2);
  EXPECT_NEAR(predicted(replay, {key(2'000'002), key(7), key(25), key(kHours - 1)}), 1, 0.01);
}

// All components share two services with random holes. No pattern that is left out comes near the
// weakest of them, but together they could move to fit the new hours' holes.
TEST(Look, SeesAGainForWhichManyComponentsMustMove) {
  const auto hour_of = [](uint64_t hour, uint64_t first_percent, uint64_t end_percent) {
    tensor::Entries entries(4);
    for (uint64_t cell = 0; cell < 960; ++cell) {
      const uint64_t draw = mix(1000 * hour + cell);
      if (draw % 5 == 0 || draw / 5 % 100 < first_percent || draw / 5 % 100 >= end_percent)
        continue;
      entries.append({key(cell / 8), key(cell / 480 * 8 + cell % 8), key(443), key(hour)}, 1);
    }
    return entries;
  };
  Replay replay({.settings = {.rank = 32, .effort = 0}, .values = tensor::Values::kBinary});
  for (uint64_t hour = 0; hour < 6; ++hour) replay.load(hour_of(hour, 0, 100));
  refresh_now(replay);
  for (uint64_t percent = 0; percent < 48; percent += 4) {
    replay.ingest(hour_of(6, percent, percent + 4));
    EXPECT_GE(replay.verify({.random_starts = 0, .contests = 0}).ratio(), 0.985) << percent;
  }
  EXPECT_GT(replay.costs().looks.calls, 0);
}

// An earlier look has missed an old scan, which no probe of the open bin can see.
TEST(Look, ThatFailsUndoesTheVerdictOfTheProbeBeforeIt) {
  Replay replay = large_tensor(1, 3);
  refresh_now(replay);
  Replay::Member& member = replay.members()[0];
  replay.round(scan(2'000'002, 25, 100'000));
  Accounts& accounts = member.model.summary.accounts;
  accounts.checked = accounts.now;
  accounts.swept.changed = accounts.now.changed;
  accounts.swept.drift = accounts.now.drift;
  Watch watch = *member.model.watch;
  watch.figures.looked = accounts.now;
  member.model.watch = std::make_shared<const Watch>(watch);
  replay.round(noise(1000, kHours, 400'000, 100));

  SoloTeam team;
  const auto placement = partition::Placement::even(team.members(), 1);
  for (const bool looks : {false, true}) {
    const SearchPolicy policy{.check = {.most_suspected = looks ? -1 : HUGE_VAL}};
    const Context context{
        team, placement, {.rank = 3, .factors = tested_kind(), .search = &policy}};
    const Checked checked =
        check_model(context, member.model, member.store.cells(), member.recent.back(), 1);
    ASSERT_EQ(checked.has_looked, looks);
    const Model after = with_check(member.model, checked);
    EXPECT_EQ(after.summary.accounts.checked.changed,
              (looks ? accounts.checked : accounts.now).changed);
    EXPECT_EQ(can_check(after), !looks);
  }
}

// Some flows of ten scanners in one hour. All of them have 1.2 times the weakest component's
// energy.
tensor::Entries campaign(uint64_t hour, uint64_t first_percent, uint64_t end_percent) {
  tensor::Entries entries(4);
  for (uint64_t cell = 0; cell < kClients * kHours * 6 / 5; ++cell) {
    const uint64_t percent = mix(cell) % 100;
    if (percent < first_percent || percent >= end_percent) continue;
    entries.append({key(3'000'000 + cell % 10), key(4'000'000 + cell / 10), key(445), key(hour)},
                   1);
  }
  return entries;
}

// A look has seen 85% of the campaign, and then the rest comes.
// Returns what a probe finds owed, over the weakest component's energy.
double owed_for_the_rest(uint64_t seen_hour, uint64_t hour_of_the_rest) {
  Replay replay = large_tensor(1);
  tensor::Entries more_service(4);  // At a very poor fit, looks do not tell the open bins apart.
  for (uint64_t cell = 0; cell < 4 * kClients * kHours; ++cell) {
    more_service.append(
        {key(cell / 4 % kClients), key(1'000'004 + cell % 4), key(443), key(cell / 4 / kClients)},
        1);
  }
  replay.round(more_service);
  refresh_now(replay);
  replay.round(campaign(seen_hour, 0, 85));
  SoloTeam team;
  const auto placement = partition::Placement::even(team.members(), 1);
  const SearchPolicy policy{.least_decisive_cells = HUGE_VAL,
                            .check = {.most_suspected = HUGE_VAL}};
  const Context context{team, placement, {.rank = 2, .factors = tested_kind(), .search = &policy}};
  Replay::Member& member = replay.members()[0];
  const auto check = [&](uint64_t seed) {
    const Checked checked =
        check_model(context, member.model, member.store.cells(), member.recent.back(), seed);
    member.model = with_check(member.model, checked);
    return checked.has_looked;
  };
  member.model.summary.accounts.now.drift += 0.01 * member.model.summary.energy;
  EXPECT_TRUE(check(5));
  member.model.summary.accounts.sweep_after = HUGE_VAL;

  replay.round(campaign(hour_of_the_rest, 85, 100));
  member.model.summary.accounts.swept.drift = member.model.summary.accounts.now.drift;
  EXPECT_FALSE(check(6));
  return Debt(context.settings, member.model.summary, *member.model.watch, tensor::Values::kBinary)
             .of_rivals() /
         (kClients * kHours);
}

TEST(OpenBins, FlowsThatCompleteARivalThereAreOwed) {
  EXPECT_GE(owed_for_the_rest(kHours - 1, kHours - 1), 0.2);
}

TEST(OpenBins, SoAreLateFlowsThatCompleteAnOlderRival) { EXPECT_GE(owed_for_the_rest(0, 0), 0.2); }

TEST(OpenBins, TheSameFlowsInAnotherHourCompleteNothing) {
  EXPECT_LT(owed_for_the_rest(0, kHours - 1), 0.1);
}

tensor::Entries fair_hour(uint64_t hour) {
  tensor::Entries entries = noise(80'000, hour, 400'000, hour);
  for (uint64_t cell = 0; cell < 7 * kClients; ++cell)
    entries.append({key(cell / 7), key(1'000'000 + cell % 7), key(443), key(hour)}, 1);
  for (uint64_t host = 0; host < 1000; ++host)
    entries.append({key(2'000'000), key(host), key(22), key(hour)}, 1);
  return entries;
}

// A model with a fair fit, which has just been swept, and a new hour that has begun.
Replay with_open_hour(size_t members) {
  Replay replay({.settings = {.rank = 2}, .values = tensor::Values::kBinary, .members = members});
  for (uint64_t hour = 0; hour < kHours; ++hour) replay.load(fair_hour(hour));
  refresh_now(replay);
  replay.round(noise(5000, kHours, 400'000, 99));
  refresh_now(replay);
  replay.forget_costs();
  return replay;
}

TEST(OpenBins, AProbeClearsNoiseWithOrWithoutTheOldCells) {
  for (const bool has_cells : {true, false}) {
    Replay replay = with_open_hour(1);
    SoloTeam team;
    const auto placement = partition::Placement::even(team.members(), 1);
    const Context context{team, placement, {.rank = 2, .factors = tested_kind()}};
    Replay::Member& member = replay.members()[0];
    for (uint64_t batch = 0; batch < 3; ++batch) {
      replay.round(noise(10'000, kHours, 400'000, 100 + batch));
      ASSERT_EQ(need(replay.summary()), Need::kRefreshNow);
      const Checked checked =
          check_model(context, member.model, has_cells ? member.store.cells() : tensor::Cells(),
                      member.recent.back(), batch);
      member.model = with_check(member.model, checked);
      EXPECT_FALSE(checked.has_looked);
      EXPECT_EQ(need(replay.summary()), Need::kNothing);
      EXPECT_EQ(member.model.watch->held.empty(), has_cells);
    }
  }
}

TEST(OpenBins, AProbeReadsNoClosedBinAndHoldsNoChanges) {
  Replay replay = with_open_hour(1);
  replay.seal();
  SoloTeam team;
  const auto placement = partition::Placement::even(team.members(), 1);
  const Context context{team, placement, {.rank = 2, .factors = tested_kind()}};
  Replay::Member& member = replay.members()[0];
  for (uint64_t batch = 0; batch < 3; ++batch) {
    replay.round(noise(10'000, kHours, 400'000, 100 + batch));
    ASSERT_EQ(need(replay.summary()), Need::kRefreshNow);
    const double passes = replay.passes_over_files();
    member.model = with_check(member.model, check_model(context, member.model, member.store.cells(),
                                                        member.recent.back(), batch));
    EXPECT_EQ(replay.passes_over_files(), passes);
    EXPECT_EQ(need(replay.summary()), Need::kNothing);
    EXPECT_TRUE(member.model.watch->held.empty());
  }
}

// A recovery makes a look due, which must wait for the old cells.
TEST(OpenBins, AreScoutedWholeAfterARecoveryIfNoneOfThemIsDeferred) {
  for (const uint64_t whole_from : {kHours, kHours + 1}) {
    Replay replay = with_open_hour(1);
    SoloTeam team;
    const auto placement = partition::Placement::even(team.members(), 1);
    const Context context{team, placement, {.rank = 2, .factors = tested_kind()}};
    Replay::Member& member = replay.members()[0];
    replay.round(noise(10'000, kHours, 400'000, 100));
    call_for_sweep(member.model.summary);
    const Checked checked =
        check_model(context, member.model, member.store.cells({.first = key(whole_from)}),
                    member.recent.back(), 1, key(whole_from));
    EXPECT_FALSE(checked.has_looked);
    EXPECT_EQ(checked.watch->held.empty(), whole_from == kHours);
    EXPECT_NE(checked.watch->refresh, Urgency::kPressing);
    EXPECT_EQ(need(with_check(member.model, checked).summary), Need::kRefreshSoon);
  }
}

TEST(OpenBins, AScanThatCreepsInAmongLightLabelsNeverBreaksThePromise) {
  for (const size_t members : {1, 3}) {
    const Replay start = with_open_hour(members);
    for (uint64_t scanner = 3'000'000; scanner < 3'000'002; ++scanner) {
      Replay replay = start;
      double scanned = 0;
      while (need(replay.summary()) != Need::kRefreshNow) {
        EXPECT_LT(scanned - 1000 * kHours, allowance(replay.summary()));
        tensor::Entries entries(4);
        for (; entries.size() < 2000; ++scanned)
          entries.append({key(scanner), key(4'000'000 + scanned), key(scanner), key(kHours)}, 1);
        replay.round(entries);
        replay.check();
      }
      EXPECT_GT(scanned, 1000 * kHours);
    }
  }
}

TEST(Looks, KeepTheGateOpenBesideASweepUntilItIsFarOverdue) {
  for (const size_t members : {1, 3}) {
    Replay replay = with_open_hour(members);
    const double swept = replay.summary().energy;
    const auto growth = [&] { return 1 - swept / replay.summary().energy; };
    for (uint64_t hour = kHours; growth() < 0.6; ++hour) {
      replay.round(fair_hour(hour));
      replay.check();
      const bool is_closed = need(replay.summary()) == Need::kRefreshNow;
      if (growth() < 0.4) EXPECT_FALSE(is_closed) << growth();
      if (growth() > 0.2) EXPECT_NE(replay.members()[0].model.watch->refresh, Urgency::kNone);
    }
    EXPECT_EQ(need(replay.summary()), Need::kRefreshNow);
  }
}

TEST(OpenBins, AProbeTakesThePlaceOfALookUnlessTheyMayHoldACampaign) {
  Replay replay = with_open_hour(1);
  for (const uint64_t hosts : {1000, 8000}) {
    tensor::Entries entries = noise(1000, kHours, 400'000, hosts);
    for (uint64_t host = 0; host < hosts; ++host)
      entries.append({key(3'000'000), key(host), key(23), key(kHours)}, 1);
    replay.round(entries);
    call_for_sweep(replay.members()[0].model.summary);
    refresh_now(replay);
    EXPECT_FALSE(sweep_due(replay.summary()));
    EXPECT_EQ(replay.costs().probes.calls, 1);
  }
  EXPECT_EQ(replay.costs().looks.calls, 1);
}

TEST(Expiry, TakesOneSweepAndLeavesAnExactModelOfTheWindowUnlessThePartIsSmall) {
  for (const bool is_small : {false, true}) {
    SearchPolicy policy;
    if (is_small) policy.check.most_expiring = 1.5 / kHours;
    Replay replay({.settings = {.rank = 2, .search = &policy},
                   .values = tensor::Values::kBinary,
                   .retained_bins = kHours});
    for (uint64_t hour = 0; hour < kHours; ++hour) replay.load(large_hour(hour));
    refresh_now(replay);
    replay.forget_costs();
    const std::vector<ComponentId> ids = live_ids(replay.summary());
    replay.round(large_hour(kHours));
    const auto error = [&] { return std::abs(fit(replay.summary()) - replay.exact_fit()); };
    const double inherited = is_small ? 1.1 * error() : 0;
    refresh_now(replay);
    EXPECT_EQ(replay.costs().sweeps.calls, is_small ? 0 : 1);
    EXPECT_EQ(replay.summary().exact, !is_small);
    EXPECT_EQ(need(replay.summary()), Need::kNothing);
    EXPECT_EQ(live_ids(replay.summary()), ids);
    EXPECT_EQ(replay.rows().count(kTime), kHours);
    EXPECT_EQ(replay.summary().nonzeros, replay.members()[0].store.nonzeros());
    EXPECT_LT(error(), inherited + 1e-4);
  }
}

// Each client is away for a quarter of the hours, and the last ones have left after the third.
TEST(Expiry, OfASmallPartTakesNoSweepAndLeavesRightRows) {
  constexpr uint64_t kBins = 24;
  const auto is_there = [](uint64_t client, uint64_t hour) {
    return client + 10 < kClients ? mix(100 * client + hour) % 4 != 0 : hour < 3;
  };
  const auto flows_of = [&](uint64_t hour) {
    tensor::Entries entries = noise(25'000, hour, 400'000, hour);
    for (uint64_t cell = 0; cell < 5 * kClients; ++cell) {
      if (is_there(cell / 5, hour))
        entries.append({key(cell / 5), key(1'000'000 + cell % 5), key(443), key(hour)}, 1);
    }
    return entries;
  };
  // At rank 1, the absences of each hour would be a decisive pattern.
  const SearchPolicy policy{.least_decisive_cells = HUGE_VAL};
  for (const size_t members : {1, 3}) {
    Replay replay({.settings = {.rank = 1, .search = &policy},
                   .values = tensor::Values::kBinary,
                   .members = members,
                   .retained_bins = kBins});
    for (uint64_t hour = 0; hour < kBins; ++hour) replay.load(flows_of(hour));
    refresh_now(replay);
    replay.forget_costs();
    for (uint64_t first = 1;; ++first) {
      ASSERT_LE(first, 9);
      replay.round(flows_of(first + kBins - 1));
      const auto error = [&] { return std::abs(fit(replay.summary()) - replay.exact_fit()); };
      const double of_the_rounds = error();
      refresh_now(replay);
      EXPECT_LT(room_used(replay.summary()), 0.1);
      EXPECT_EQ(replay.rows().count(kTime), kBins);
      EXPECT_LT(error(), 1.1 * of_the_rounds + 1e-4);
      if (sweep_due(replay.summary())) refresh_now(replay);
      if (replay.costs().sweeps.calls > 0) break;
      for (uint64_t client = kClients - 20; client < kClients; ++client) {
        double hours = 0;
        for (uint64_t hour = first; hour < first + kBins; ++hour) hours += is_there(client, hour);
        EXPECT_NEAR(predicted(replay, {key(client), key(1'000'000), key(443), key(kBins)}),
                    hours / kBins, 0.005 + 0.03 * hours / kBins);
      }
    }
    EXPECT_GE(replay.costs().expiries.calls, 6);
    EXPECT_TRUE(replay.summary().exact);
  }
}

// A core takes two passes, and one more for the slices of a new file. A sweep takes four, since
// these files have few cells for their ports. A lift takes a sweep and two passes, and the
// last solve of the hosts two more.
TEST(LargeTensor, ARefreshReadsEachFileAFewTimes) {
  for (const size_t members : {1, 3}) {
    Replay replay({.settings = {.rank = 3},
                   .values = tensor::Values::kBinary,
                   .members = members,
                   .seals = true});
    const auto passes_after = [&](const tensor::Entries& entries) {
      replay.load(entries);
      refresh_now(replay);
      return replay.passes_over_files();
    };
    for (uint64_t hour = 0; hour + 1 < kHours; ++hour) replay.load(large_hour(hour));
    EXPECT_LT(passes_after(large_hour(kHours - 1)), 9.5);
    EXPECT_LT(passes_after(noise(10'000, kHours - 1, 400'000, 100)), 6.5);
    EXPECT_LT(passes_after(scan(3'000'000, 23, 50'000)), 12.5);
    EXPECT_NEAR(predicted(replay, {key(3'000'000), key(7), key(23), key(kHours - 1)}), 1, 0.01);
  }
}

// Each member has only a few cells of such a server, whose sums alone are too faint to matter. With
// the second share of the energy, its row is not one of those that its peers are solved against.
TEST(LargeTensor, ASweepOfManyMembersGivesWeakServersTheirRows) {
  const size_t cells = std::sqrt(0.02 * kClients * kHours);
  const auto weak_servers = [&](uint64_t seed) {
    tensor::Entries entries(4);
    for (uint64_t cell = 0; cell < 300 * cells; ++cell) {
      const uint64_t draw = mix(mix(seed) + cell);
      entries.append({key(draw % kClients), key(5'000'000 + cell / cells), key(443),
                      key(draw / kClients % kHours)},
                     1);
    }
    return entries;
  };
  for (const double share : {kUpdatePolicy.least_peer_share, 1e-6}) {
    const UpdatePolicy policy{.least_peer_share = share};
    Replay replay({.settings = {.rank = 2, .update = &policy},
                   .values = tensor::Values::kBinary,
                   .members = 24});
    for (uint64_t hour = 0; hour < kHours; ++hour) replay.load(large_hour(hour));
    replay.load(weak_servers(1));
    for (const bool is_load : {true, false}) {
      replay.start_refresh();
      replay.finish_refresh();
      const study::RowAccuracy rows = replay.row_accuracy(1);
      EXPECT_GT(rows.strong, kClients + 290);
      EXPECT_EQ(rows.right, rows.strong);
      EXPECT_FALSE(replay.members()[0].model.upkeep.is_suspect);
      if (is_load) replay.round(weak_servers(2));
      for (Replay::Member& member : replay.members()) member.model.watch.reset();
    }
  }
}

// A refresh starts without the faint rows. At a fit near 1, they are much of the residual.
TEST(LargeTensor, TheClearedFitCountsTheFaintRows) {
  Replay replay({.settings = {.rank = 2}});
  tensor::Entries entries = noise(1000, 0, 400'000, 1);
  for (uint64_t host = 0; host < kClients; ++host) {
    for (uint64_t cell = 0; cell < 120; ++cell) {
      entries.append({key(host), key(1'000'000 + cell / 10), key(443), key(cell % 10)}, 30'000);
    }
    entries.append({key(3'000'000 + host), key(2'000'000), key(53), key(0)},
                   host < 1000 ? 30'000 : 1);
  }
  replay.round(entries);
  refresh_now(replay);
  Summary& summary = replay.members()[0].model.summary;
  const double exact = replay.exact_fit();
  summary.accounts.now.drift += 0.001 * (1 - exact) * summary.energy;
  summary.accounts.now.changed += 1.5 * summary.accounts.sweep_after;
  ASSERT_EQ(need(summary), Need::kRefreshSoon);

  replay.start_refresh();
  EXPECT_FALSE(is_uncertain(summary));
  EXPECT_NEAR(fit(summary), exact, 5e-4);
}

}  // namespace
}  // namespace tidecp::cp

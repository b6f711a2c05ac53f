#include "cp/update/waiting.h"

#include <numeric>

#include "cp/algebra.h"
#include "cp/fixtures_test.h"
#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/update/owed.h"
#include "cp/update/round.h"
#include "cp/update/sift.h"
#include "cp/update_policy.h"

namespace tidecp::cp {
namespace {

using study::Replay;

constexpr uint64_t kClients = 400;
constexpr uint64_t kServers = 20;
constexpr uint64_t kHours = 8;
constexpr uint64_t kParts = 250;  // Of an hour.

// One part of an hour in which every client calls every server.
tensor::Entries service(uint64_t hour, uint64_t part, uint64_t parts = kParts) {
  tensor::Entries entries(4);
  for (uint64_t cell = 0; cell < kClients * kServers; ++cell) {
    if (mix(cell) % parts != part) continue;
    entries.append({key(cell / kServers), key(cell % kServers), key(0), key(hour)}, 3);
  }
  return entries;
}

void flush_now(Replay& replay) {
  replay.start_flush();
  replay.finish_flush();
}

// Only a flush settles labels. These changes name them all, and are too light to move a row.
void settle(Replay& replay) {
  tensor::Entries faint = service(kHours, 0, 2);
  std::ranges::fill(faint.counts, 0x1p-20);
  replay.round(faint);
  flush_now(replay);
}

// Without this, the second component of grown() lies in its open bin, where two cells are a burst.
tensor::Entries second_service() {
  tensor::Entries entries(4);
  for (uint64_t cell = 0; cell < 100 * 10 * kHours; ++cell) {
    entries.append(
        {key(70'000 + cell % 100), key(71'000 + cell / 100 % 10), key(7000), key(cell / 1000)}, 3);
  }
  return entries;
}

// The last hour is half full.
Replay grown(size_t members, Settings settings = {},
             const tensor::Entries& more = tensor::Entries(4)) {
  settings.rank = 2;
  settings.effort = 0.002;
  Replay replay({.settings = settings, .values = tensor::Values::kCount, .members = members});
  tensor::Entries all = service(kHours, 0, 2);
  all.append(more);
  for (uint64_t hour = 0; hour < kHours; ++hour) {
    all.append(service(hour, 0, 1));
    all.append(noise(65'000, hour, 3000, hour));
  }
  replay.ingest(all);
  settle(replay);
  return replay;
}

// Odd parts are in the half that is still to come.
void send_parts(Replay& replay, uint64_t count) {
  for (uint64_t i = 0; i < count; ++i) replay.round(service(kHours, 2 * i + 1));
}

const Model& root_model(Replay& replay) { return replay.members()[0].model; }

bool is_due(Replay& replay) { return flush_urgency(root_model(replay)) >= 1; }

// The rows of all modes but time.
Bytes host_rows(const Replay& replay) {
  return wire::encode(replay.rows().without_before(kTime, key(1000)));
}

class WaitingTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, WaitingTest, testing::Values(1, 3));

TEST_P(WaitingTest, YoungSourcesHaveTheirLeastSquaresRowsBetweenFlushesToo) {
  Replay replay = grown(GetParam());
  constexpr uint64_t kNewClients = 10;
  for (uint64_t server = 0; server < kServers; ++server) {
    tensor::Entries part = service(kHours + 1, server, kServers);
    for (uint64_t client = 0; client < kNewClients; ++client)
      part.append({key(5000 + client), key(server), key(0), key(kHours + 1)}, 3);
    replay.round(part);
    if (server % 5 == 3) {
      const study::RowAccuracy rows = replay.row_accuracy(0);
      EXPECT_EQ(rows.right, rows.strong) << server;
    }
    if (server % 5 == 4) flush_now(replay);
  }
  const study::RowAccuracy rows = replay.row_accuracy(0);
  EXPECT_GE(rows.strong, kClients + kNewClients);
  EXPECT_EQ(rows.right, rows.strong);
  EXPECT_NEAR(fit(replay.summary()), replay.exact_fit(), 2e-3);
}

TEST_P(WaitingTest, AFlushGivesHostsThatCameBeforeTheirPeersTheirRows) {
  Replay replay = grown(GetParam());
  send_parts(replay, 5);
  tensor::Entries early = service(kHours, 11, 100);
  for (uint64_t dst = 0; dst < kServers; ++dst)
    early.append({key(99'999), key(dst), key(0), key(kHours + 1)}, 3);
  for (uint64_t src = 0; src < 10; ++src)
    early.append({key(src), key(99'999), key(0), key(kHours + 1)}, 3);
  replay.round(early);
  ASSERT_TRUE(is_waiting(root_model(replay)));
  flush_now(replay);
  for (uint64_t part = 0; part < 50; ++part) replay.round(service(kHours + 1, part, 50));
  flush_now(replay);
  // Each was there for one hour, and the hours' squares add up to 9.3.
  EXPECT_NEAR(predicted(replay, {key(99'999), key(2), key(0), key(3)}), 3 / 9.3, 0.02);
  EXPECT_NEAR(predicted(replay, {key(2), key(99'999), key(0), key(3)}) * kClients / 10, 3 / 9.3,
              0.02);
}

TEST_P(WaitingTest, SourcesThatGetManyLateFlowsHaveTheirRows) {
  Replay replay = grown(GetParam());
  for (uint64_t part = 0; part < 20; ++part) {
    tensor::Entries entries = service(kHours, 2 * part + 1);
    for (uint64_t client = 0; client < kClients; client += 2)
      entries.append({key(client), key(part), key(0), key(client % kHours)}, 5);
    replay.round(entries);
    if (is_due(replay)) flush_now(replay);
  }
  const study::RowAccuracy rows = replay.row_accuracy(0);
  EXPECT_GE(rows.right, 0.99 * rows.strong);
}

// That one cell adds a sixth to the source's row.
TEST_P(WaitingTest, AHeavyCellOfAStrongSourceDoesNotWait) {
  constexpr uint64_t kSource = 1;
  Replay replay = grown(GetParam(), {}, second_service());
  send_parts(replay, 2);
  tensor::Entries heavy = service(kHours, 5);
  heavy.append({key(kSource), key(2), key(0), key(3)}, 90);
  replay.round(heavy);
  ASSERT_TRUE(is_waiting(root_model(replay)));
  const study::RowAccuracy rows = replay.row_accuracy(0);
  EXPECT_EQ(rows.right, rows.strong);
}

// Half of the clients have yet to send. A second component tells them apart, in that bin alone.
TEST_P(WaitingTest, NorDoLighterOnesToAComponentThatLiesInTheOpenBin) {
  constexpr uint64_t kLongHours = 40;
  const auto calls = [](uint64_t hour, uint64_t first, uint64_t end) {
    tensor::Entries entries(4);
    for (uint64_t cell = first * kServers; cell < end * kServers; ++cell)
      entries.append({key(cell / kServers), key(cell % kServers), key(0), key(hour)}, 3);
    return entries;
  };
  Replay replay({.settings = {.rank = 2, .effort = 0.002},
                 .values = tensor::Values::kCount,
                 .members = GetParam()});
  tensor::Entries all = calls(kLongHours, 0, kClients / 2);
  for (uint64_t hour = 0; hour < kLongHours; ++hour) all.append(calls(hour, 0, kClients));
  replay.ingest(all);
  tensor::Entries faint = calls(kLongHours, 0, kClients);
  std::ranges::fill(faint.counts, 0x1p-20);
  replay.round(faint);
  flush_now(replay);
  replay.round(calls(kLongHours, kClients / 2, kClients / 2 + 2));
  const study::RowAccuracy rows = replay.row_accuracy(0);
  EXPECT_EQ(rows.right, rows.strong);
}

void spoil_sources(Replay& replay) {
  for (Replay::Member& member : replay.members()) {
    // The column's norm stays, or nearly so.
    factors::Table table = member.model.rows.all(0);
    for (size_t i = 0; i < table.keys.size(); ++i) {
      for (float& value : table.values.row(i)) value *= std::sqrt(table.keys[i].low % 2 + 0.5F);
    }
    member.model.rows = member.model.rows.with(0, table.keys, table.values);
  }
  ASSERT_LT(replay.row_accuracy(0).right, 10);
}

TEST_P(WaitingTest, AllCellsAreReadOnlyOnceEnoughHaveChanged) {
  const UpdatePolicy policy{.solve_after = 0.025};
  Replay replay = grown(GetParam(), {.update = &policy});
  const double before = replay.summary().energy;
  spoil_sources(replay);
  for (uint64_t part = 0; replay.row_accuracy(0).right < kClients; flush_now(replay)) {
    ASSERT_LT(replay.summary().energy, 1.05 * before);
    while (!is_due(replay)) replay.round(service(kHours + 1, part++));
  }
  EXPECT_GT(replay.summary().energy, 1.025 * before);
}

TEST(Waiting, NoFlushIsDueJustAfterOneThoughTheHostsCannotBeChecked) {
  const UpdatePolicy policy{.solve_after = 1};
  Replay replay = grown(1, {.update = &policy});
  for (uint64_t part = 0; part < kParts; ++part) {
    replay.round(service(kHours + 1, part));
    if (is_due(replay)) flush_now(replay);
    ASSERT_FALSE(is_due(replay)) << part;
  }
}

// The scanner's own row is settled, while its component doubles between two flushes.
TEST_P(WaitingTest, TheVictimsOfAScanThatIsRepeatedQuicklyHaveTheirRows) {
  constexpr uint64_t kVictims = 300;
  const auto scan = [](uint64_t hour, uint64_t first, uint64_t end) {
    tensor::Entries entries(4);
    for (uint64_t victim = first; victim < end; ++victim)
      entries.append({key(77'777), key(100'000 + victim), key(5000), key(hour)}, 4);
    return entries;
  };
  Replay replay = grown(GetParam(), {}, scan(kHours - 1, 0, kVictims));
  replay.round(scan(kHours, 0, 1));
  flush_now(replay);
  for (uint64_t first = 1; first + 15 <= kVictims; first += 15) {
    replay.round(scan(kHours, first, first + 15));
    ASSERT_TRUE(is_waiting(root_model(replay)));
    const study::RowAccuracy rows = replay.row_accuracy(1);
    EXPECT_GE(rows.strong, kVictims);
    EXPECT_EQ(rows.right, rows.strong) << first;
  }
}

// One component has two scanners, since they share some victims. Only the first goes on.
TEST_P(WaitingTest, VictimsOfEarlierHoursFollowTheirOwnScanner) {
  constexpr uint64_t kRounds = 60;
  const auto scan = [](uint64_t scanner, uint64_t hour, uint64_t part, tensor::Entries& entries) {
    for (uint64_t victim = part; victim < 1200; victim += kRounds)
      entries.append(
          {key(77'777 + scanner), key(100'000 + 600 * scanner + victim), key(5), key(hour)}, 3);
  };
  Replay replay({.settings = {.rank = 2, .effort = 0.002},
                 .values = tensor::Values::kCount,
                 .members = GetParam()});
  tensor::Entries all(4);
  for (uint64_t hour = 0; hour < 4; ++hour) all.append(service(hour, 0, 1));
  for (uint64_t part = 0; part < 2 * kRounds; ++part) scan(part / kRounds, 3, part % kRounds, all);
  replay.ingest(all);
  for (uint64_t part = 0; part < kRounds; ++part) {
    tensor::Entries entries = service(4, part, kRounds);
    scan(0, 4, part, entries);
    if (is_due(replay)) flush_now(replay);
    replay.round(entries);
    const study::RowAccuracy rows = replay.row_accuracy(1);
    EXPECT_GE(rows.right, 0.99 * rows.strong) << part;
  }
}

TEST_P(WaitingTest, AFlushFindsRowsThatLagForNoKnownReasonAndSolvesThem) {
  Replay replay = grown(GetParam());
  spoil_sources(replay);
  for (uint64_t part = 0; !is_due(replay); ++part) replay.round(service(kHours, 2 * part + 1));
  flush_now(replay);
  for (const int mode : {0, 1}) {
    const study::RowAccuracy rows = replay.row_accuracy(mode);
    EXPECT_EQ(rows.right, rows.strong) << mode;
  }
}

// They have no component, but some of their clients do. The others are as new as they are.
TEST_P(WaitingTest, TheServersOfANewServiceHaveTheirRowsAfterEveryRound) {
  constexpr uint64_t kRounds = 40;
  Replay replay = grown(GetParam());
  for (uint64_t part = 0; part < kRounds; ++part) {
    tensor::Entries entries = service(kHours + 1, part, kRounds);
    for (uint64_t cell = 0; cell < 100 * kServers; ++cell) {
      if (mix(cell) % kRounds != part) continue;
      const uint64_t client = cell / kServers;
      entries.append({key(client < 30 ? client : 50'000 + client), key(50'000 + cell % kServers),
                      key(0), key(kHours + 1)},
                     3);
    }
    replay.round(entries);
    const study::RowAccuracy rows = replay.row_accuracy(1);
    EXPECT_EQ(rows.right, rows.strong) << part;
    if (is_due(replay)) flush_now(replay);
  }
  EXPECT_GE(replay.row_accuracy(1).strong, 2 * kServers);
}

// Its usual clients have no component, and the new cell is not in the open bin.
TEST_P(WaitingTest, AWeakServerFollowsOneStrayCellInTheSameRound) {
  const auto calls = [](uint64_t first, uint64_t end, double count) {
    tensor::Entries entries(4);
    for (uint64_t src = first; src < end; ++src)
      entries.append({key(src), key(77'777), key(0), key(3)}, count);
    return entries;
  };
  Replay replay = grown(GetParam(), {}, calls(0, 5, 3));
  send_parts(replay, 1);
  replay.round(calls(10'000, 10'030, 1));
  flush_now(replay);
  tensor::Entries batch = service(kHours, 3);
  batch.append(calls(8, 9, 3));
  replay.round(batch);
  const study::RowAccuracy rows = replay.row_accuracy(1);
  EXPECT_GT(rows.strong, kServers);
  EXPECT_EQ(rows.right, rows.strong);
}

// No sample of the sources would show that the server's row is off.
TEST_P(WaitingTest, AFullRefreshEndsBySolvingTheDestinations) {
  tensor::Entries weak(4);
  for (uint64_t src = 0; src < 5; ++src) weak.append({key(src), key(77'777), key(0), key(3)}, 3);
  Replay replay = grown(GetParam(), {}, weak);
  replay.load(weak);
  const study::RowAccuracy before = replay.row_accuracy(1);
  ASSERT_LT(before.right, before.strong);
  replay.forget_costs();
  refresh_now(replay);
  ASSERT_EQ(replay.costs().sweeps.calls, 1);
  const study::RowAccuracy rows = replay.row_accuracy(1);
  EXPECT_GT(rows.strong, kServers);
  EXPECT_EQ(rows.right, rows.strong);
}

// Each hour some sources scan other hosts of their network.
void expect_rows_of_victims(size_t members, uint64_t scanners) {
  constexpr uint64_t kVictims = 4000;
  constexpr uint64_t kRounds = 20;
  const auto scan = [&](uint64_t hour, uint64_t part, tensor::Entries& entries) {
    for (uint64_t victim = part; victim < kVictims; victim += kRounds) {
      if (mix(victim + (hour << 32)) % 2 == 0) continue;
      for (uint64_t i = 0; i < scanners; ++i)
        entries.append({key(77'777 + i), key(100'000 + victim), key(5), key(hour)}, 3);
    }
  };
  Replay replay({.settings = {.rank = 2, .effort = 0.002},
                 .values = tensor::Values::kCount,
                 .members = members});
  tensor::Entries all(4);
  for (uint64_t hour = 0; hour < 4; ++hour) {
    all.append(service(hour, 0, 1));
    for (uint64_t part = 0; part < kRounds; ++part) scan(hour, part, all);
  }
  replay.ingest(all);
  for (uint64_t part = 0; part < kRounds; ++part) {
    tensor::Entries entries = service(4, part, kRounds);
    scan(4, part, entries);
    if (is_due(replay)) flush_now(replay);
    replay.round(entries);
    if (part % 7 == 6) flush_now(replay);
    const study::RowAccuracy rows = replay.row_accuracy(1);
    EXPECT_GT(rows.strong, 0.9 * kVictims);
    EXPECT_GE(rows.right, 0.99 * rows.strong) << part;
  }
}

TEST_P(WaitingTest, TheVictimsOfAScanHaveTheirRowsAfterEveryRoundWhileItFillsABin) {
  expect_rows_of_victims(GetParam(), 1);
}

TEST_P(WaitingTest, SoHaveTheVictimsOfABotnet) { expect_rows_of_victims(GetParam(), 60); }

TEST_P(WaitingTest, SettledRowsWaitWhileTimeAndTheSummaryKeepUp) {
  Replay replay = grown(GetParam(), {}, second_service());
  const Bytes rows = host_rows(replay);
  const Summary before = replay.summary();
  const double error = fit(before) - replay.exact_fit();
  send_parts(replay, 20);

  EXPECT_TRUE(is_waiting(root_model(replay)));
  EXPECT_TRUE(host_rows(replay) == rows);
  const auto total_in = [&](uint64_t hour) {
    double sum = 0;
    for (uint64_t cell = 0; cell < kClients * kServers; cell += 13) {
      sum += predicted(replay, {key(cell / kServers), key(cell % kServers), key(0), key(hour)});
    }
    return sum;
  };
  EXPECT_NEAR(total_in(kHours) / total_in(0), 0.5 + 20.0 / kParts, 0.02);
  EXPECT_EQ(replay.summary().nonzeros, measure(replay).nonzeros);
  EXPECT_GT(std::abs(fit(replay.summary()) - fit(before)), 1e-4);
  EXPECT_NEAR(fit(replay.summary()) - replay.exact_fit(), error, 5e-5);
  EXPECT_NEAR(replay.summary().accounts.now.changed - before.accounts.now.changed,
              replay.summary().energy - before.energy, 1e-6);
  for (const Replay::Member& member : replay.members()) {
    EXPECT_EQ(wire::encode(member.model.summary), wire::encode(replay.summary()));
  }
}

TEST_P(WaitingTest, AFlushIsOneRoundOfAllThatWaitedAndCountsNothingTwice) {
  Replay replay = grown(GetParam());
  Replay at_once = replay;
  send_parts(replay, 20);
  const Summary quick = replay.summary();
  flush_now(replay);

  tensor::Entries all(4);
  for (uint64_t i = 0; i < 20; ++i) all.append(service(kHours, 2 * i + 1));
  const auto placement = partition::Placement::even(first_nodes(GetParam()), 1);
  study::run_team(GetParam(), [&](Team& team) {
    Replay::Member& member = at_once.members()[team.seat()];
    member.model.summary.exact = false;  // A first step is corrected by less.
    const auto changes =
        tensor::Cells::of(team.is_root() ? all : tensor::Entries(4), tensor::Values::kCount);
    member.model = flush_round({team, placement, {.rank = 2}}, member.model, changes, {},
                               {1, 0, residual_energy(quick)});
  });

  EXPECT_FALSE(is_waiting(root_model(replay)));
  EXPECT_EQ(replay.summary().nonzeros, at_once.summary().nonzeros);
  EXPECT_NEAR(replay.summary().energy, at_once.summary().energy, 1e-6);
  EXPECT_NEAR(fit(replay.summary()), fit(at_once.summary()), 1e-6);
  EXPECT_NEAR(replay.summary().accounts.now.changed, at_once.summary().accounts.now.changed, 1e-6);
  const std::vector cell{key(7), key(3), key(0), key(kHours)};
  EXPECT_NEAR(predicted(replay, cell), predicted(at_once, cell), 1e-4);
}

TEST_P(WaitingTest, ANewHostGetsItsRowWhileOthersWait) {
  Replay replay = grown(GetParam());
  send_parts(replay, 5);
  tensor::Entries batch = service(kHours, 11, 20);
  for (uint64_t dst = 0; dst < kServers; ++dst) {
    batch.append({key(99'999), key(dst), key(0), key(3)}, 3);
  }
  replay.round(batch);
  EXPECT_TRUE(is_waiting(root_model(replay)));
  // It was there for one hour, and the hours' squares add up to 8.25.
  EXPECT_NEAR(predicted(replay, {key(99'999), key(2), key(0), key(3)}), 3 / 8.25, 0.02);
}

TEST_P(WaitingTest, ANewHostsCellsReachTheOtherModesOnceAtTheFlush) {
  Replay replay = grown(GetParam());
  Replay at_once = replay;
  for (Replay::Member& member : at_once.members()) member.model.settled.reset();
  const auto server_row = [](const Replay& of) { return of.rows().find(1, key(2)); };
  const auto before = server_row(replay);
  tensor::Entries batch = service(kHours, 1, 50);
  for (uint64_t cell = 0; cell < 3 * kServers; ++cell) {
    batch.append({key(90'000 + cell / kServers), key(cell % kServers), key(0), key(3)}, 3);
  }
  replay.round(batch);
  EXPECT_EQ(server_row(replay), before);
  flush_now(replay);
  at_once.round(batch);

  EXPECT_NE(server_row(replay), before);
  EXPECT_EQ(replay.summary().nonzeros, at_once.summary().nonzeros);
  EXPECT_NEAR(replay.summary().energy, at_once.summary().energy, 1e-6);
  EXPECT_NEAR(replay.exact_fit(), at_once.exact_fit(), 1e-5);
  EXPECT_NEAR(fit(replay.summary()), fit(at_once.summary()), 5e-5);
  for (const uint64_t source : {7, 90'001}) {
    const std::vector cell{key(source), key(2), key(0), key(3)};
    EXPECT_NEAR(predicted(replay, cell), predicted(at_once, cell), 5e-3);
  }
}

tensor::Entries new_hosts(uint64_t first) {
  tensor::Entries batch = service(kHours, 2 * first + 1, 100);
  for (uint64_t dst = 0; dst < kServers; ++dst) {
    batch.append({key(90'000 + first), key(dst), key(0), key(3)}, 3);
  }
  batch.append({key(7), key(80'000 + first), key(0), key(3)}, 3);
  return batch;
}

TEST_P(WaitingTest, AFlushBesideRoundsGivesWhatOneBeforeThemDoes) {
  Replay replay = grown(GetParam());
  send_parts(replay, 20);
  Replay in_turn = replay;
  flush_now(in_turn);
  replay.start_flush();
  for (uint64_t part = 20; part < 24; ++part) {
    replay.round(new_hosts(part));
    in_turn.round(new_hosts(part));
    if (part == 21) replay.place(partition::Placement::even(first_nodes(GetParam()), 3));
  }
  replay.finish_flush();

  for (const bool waiting : {true, false}) {
    EXPECT_EQ(is_waiting(root_model(replay)), waiting);
    EXPECT_EQ(replay.summary().nonzeros, measure(replay).nonzeros);
    EXPECT_NEAR(replay.summary().energy, in_turn.summary().energy, 1e-6);
    EXPECT_NEAR(replay.exact_fit(), in_turn.exact_fit(), 1e-5);
    // What still waits was weighed against the model from before the flush.
    EXPECT_NEAR(fit(replay.summary()), fit(in_turn.summary()), waiting ? 3e-4 : 5e-5);
    for (const auto& [source, server] : {std::pair(7, 2), {90'020, 2}, {90'023, 2}, {7, 80'021}}) {
      const std::vector cell{key(source), key(server), key(0), key(kHours)};
      EXPECT_NEAR(predicted(replay, cell), predicted(in_turn, cell), waiting ? 0.01 : 0.001);
    }
    for (int mode = 0; mode < 4; ++mode) {
      tensor::Matrix rows = replay.rows().all(mode).values;
      scale_columns(rows, as_vector(replay.summary().scales[mode]));
      EXPECT_TRUE(tensor::gram(rows).isApprox(unflattened(replay.summary().grams, 2)[mode], 1e-5));
    }
    flush_now(replay);
    flush_now(in_turn);
  }
}

TEST_P(WaitingTest, AFlushThatCatchesUpInStagesGivesWhatOneThatIsJoinedAtOnceDoes) {
  Replay staged = grown(GetParam());
  send_parts(staged, 20);
  staged.start_flush();
  Replay at_once = staged;
  for (uint64_t part = 20; part < 25; ++part) {
    for (Replay* replay : {&staged, &at_once}) {
      replay->round(new_hosts(part));
      if (part == 22) replay->place(partition::Placement::even(first_nodes(GetParam()), 3));
    }
    if (part % 2 == 1) staged.catch_up_flush();
  }
  staged.finish_flush();
  at_once.finish_flush();
  EXPECT_EQ(root_model(staged).patience, root_model(at_once).patience);
  EXPECT_NEAR(flush_urgency(root_model(staged)), flush_urgency(root_model(at_once)), 0.01);
  for (int flushes = 0; flushes < 2; ++flushes) {
    EXPECT_EQ(staged.summary().nonzeros, measure(staged).nonzeros);
    EXPECT_NEAR(staged.summary().energy, at_once.summary().energy, 1e-6);
    EXPECT_NEAR(staged.exact_fit(), at_once.exact_fit(), 1e-5);
    EXPECT_NEAR(fit(staged.summary()), fit(at_once.summary()), 5e-5);
    for (const uint64_t source : {7, 90'020, 90'022, 90'024}) {
      const std::vector cell{key(source), key(2), key(0), key(kHours)};
      EXPECT_NEAR(predicted(staged, cell), predicted(at_once, cell), 0.01);
    }
    flush_now(staged);
    flush_now(at_once);
  }
}

// Sifted cells take far more memory than their changes, and the members exchange their labels.
TEST_P(WaitingTest, ManyChangesAreNotSiftedForARoundThatAFlushReplaces) {
  Replay replay = grown(GetParam());
  std::vector<tensor::Cells> changes(GetParam(), tensor::Cells(4, tensor::Values::kCount));
  changes[0] = replay.members()[0].store.apply(noise(200'000, kHours, 3000, 99));
  const auto placement = partition::Placement::even(first_nodes(GetParam()), 1);
  const auto outcome = [&](Model (*take_in)(Context, Model, const tensor::Cells&)) {
    std::vector<Bytes> rows(GetParam());
    const auto traffic = study::run_team(GetParam(), [&](Team& team) {
      const Model next = take_in({team, placement, {.rank = 2, .effort = 0.002}},
                                 replay.members()[team.seat()].model, changes[team.seat()]);
      EXPECT_FALSE(is_waiting(next));
      rows[team.seat()] = wire::encode(next.rows);
    });
    return std::pair(rows, traffic.bytes);
  };
  const auto [rows, bytes] = outcome(absorb_many);
  const auto [usual_rows, usual_bytes] =
      outcome([](Context context, Model model, const tensor::Cells& cells) {
        model = absorb(context, model, cells);
        return model;
      });
  EXPECT_TRUE(rows == usual_rows);
  EXPECT_TRUE(GetParam() == 1 || bytes < usual_bytes) << bytes << " against " << usual_bytes;
}

TEST_P(WaitingTest, AFullRefreshMakesAFlushObsolete) {
  Replay replay = grown(GetParam());
  send_parts(replay, 20);
  replay.start_flush();
  for (Replay::Member& member : replay.members()) member.model = distrust(member.model);
  std::vector<Replay::Member> before = replay.members();
  refresh_now(replay);
  settle(replay);
  for (size_t i = 0; i < before.size(); ++i) replay.members()[i].flushed = before[i].flushed;
  replay.round(service(kHours, 41));
  const Bytes rows = wire::encode(replay.rows());
  replay.finish_flush();
  EXPECT_EQ(wire::encode(replay.rows()), rows);
  EXPECT_TRUE(is_waiting(root_model(replay)));
}

TEST_P(WaitingTest, AHostThatIsNewInANewTimeBinGetsItsRowWhileOthersWait) {
  Replay replay = grown(GetParam(), {}, second_service());
  send_parts(replay, 60);
  const Bytes rows = host_rows(replay);
  for (uint64_t part = 0; part < 10; ++part) replay.round(service(kHours + 1, part));
  EXPECT_TRUE(host_rows(replay) == rows);

  tensor::Entries batch = service(kHours + 2, 0, 10);
  for (uint64_t dst = 0; dst < kServers; ++dst) {
    batch.append({key(99'999), key(dst), key(0), key(kHours + 2)}, 3);
  }
  replay.round(batch);
  // That bin's row is a tenth of a full one's.
  EXPECT_NEAR(predicted(replay, {key(99'999), key(2), key(0), key(0)}), 0.3 / 8.55, 0.005);
}

// A flood in a closed hour. A flush finds its victim and its port silent, before it has a
// component.
TEST_P(WaitingTest, TheLabelsOfANewComponentCountInTheNextRound) {
  const auto flood = [](uint64_t first, uint64_t count) {
    tensor::Entries entries(4);
    for (uint64_t src = first; src < first + count; ++src)
      entries.append({key(src), key(77'777), key(7777), key(3)}, 5);
    return entries;
  };
  Replay replay = grown(GetParam());
  send_parts(replay, 1);
  replay.round(flood(10'000, 3000));
  flush_now(replay);
  refresh_now(replay);
  ASSERT_NEAR(predicted(replay, {key(10'000), key(77'777), key(7777), key(3)}), 5, 0.1);

  send_parts(replay, 1);
  replay.round(flood(20'000, 500));
  EXPECT_NEAR(predicted(replay, {key(20'000), key(77'777), key(7777), key(3)}), 5, 0.1);
  EXPECT_NEAR(fit(replay.summary()), replay.exact_fit(), 1e-3);
}

TEST_P(WaitingTest, NewClientsOfAServerThatWasSilentAtTheLastFlushGetRows) {
  constexpr uint64_t kQuiet = 77'777;
  // Twenty clients call a server in every closed hour.
  const auto calls = [](uint64_t first_client, uint64_t server, double count) {
    tensor::Entries entries(4);
    for (uint64_t i = 0; i < 20 * kHours; ++i)
      entries.append({key(first_client + i % 20), key(server), key(7777), key(i / 20)}, count);
    return entries;
  };
  tensor::Entries small_service(4);
  for (uint64_t i = 1; i <= 9; ++i) small_service.append(calls(10'000, kQuiet + i, 3));
  Replay replay = grown(GetParam(), {}, small_service);
  replay.round(calls(10'000, kQuiet, 0x1p-20));
  settle(replay);
  send_parts(replay, 1);
  replay.round(calls(10'000, kQuiet, 3));
  ASSERT_NEAR(predicted(replay, {key(10'000), key(kQuiet), key(7777), key(3)}), 3, 0.3);

  replay.round(calls(20'000, kQuiet, 3));
  for (uint64_t client = 20'000; client < 20'020; ++client)
    ASSERT_NEAR(predicted(replay, {key(client), key(kQuiet), key(7777), key(3)}), 0.3, 0.06);
}

TEST_P(WaitingTest, ABatchOfMostlyNewHostsStartsNoWait) {
  Replay replay = grown(GetParam());
  replay.round(noise(100, 3, 1'000'000, 99));
  EXPECT_FALSE(is_waiting(root_model(replay)));
  EXPECT_EQ(replay.summary().nonzeros, measure(replay).nonzeros);
}

TEST(Sift, KeepsWhatIsNotSettledAndASampleThatStandsForTheRest) {
  const UpdatePolicy plain_bursts{.usual_bin_share = 1};
  Replay replay = grown(1, {.update = &plain_bursts});
  Replay::Member& member = replay.members()[0];
  tensor::Entries batch = service(3, 0, 1);
  batch.append({key(99'999), key(2), key(0), key(3)}, 5);
  batch.append({key(99'999), key(88'888), key(0), key(3)}, 7);
  batch.append({key(1), key(2), key(0), key(77)}, 11);
  const tensor::Cells changes = member.store.apply(batch);
  const auto settled = Settled::fitted(member.model.settled, changes.labels());
  const Sifted sifted = sift(4, changes, settled.get(), {changes.energy() / 400, 9, 1});

  const auto sum = [&](uint32_t unsettled) {
    double total = 0;
    for (const Sifted::Cell& cell : sifted.cells)
      total += (cell.unsettled & unsettled) == unsettled ? cell.value : 0;
    return total;
  };
  EXPECT_EQ(sifted.batch.unsettled, (std::array<double, kMaxModes>{2, 1, 0, 0}));
  EXPECT_EQ(sum(1), 5 + 7);
  EXPECT_EQ(sum(2), 7);
  EXPECT_EQ(sum(4), 0);
  EXPECT_EQ(sifted.labels[kTime].size(), 2);
  EXPECT_LT(sifted.cells.size(), 400);
  const double all = std::reduce(batch.counts.begin(), batch.counts.end());
  EXPECT_NEAR(sum(0), all, 0.02 * all);
}

TEST(Waiting, AMemberWithNoChangesKeepsTheSameSummary) {
  Replay replay = grown(3);
  tensor::Entries batch(4);
  for (uint64_t dst = 0; dst < kServers; ++dst) batch.append({key(1), key(dst), key(0), key(3)}, 1);
  replay.round(batch);
  ASSERT_TRUE(is_waiting(root_model(replay)));
  flush_now(replay);
  for (const Replay::Member& member : replay.members()) {
    EXPECT_EQ(wire::encode(member.model.summary), wire::encode(replay.summary()));
  }
}

TEST_P(WaitingTest, AFlushIsDueBeforeMuchEnergyWaits) {
  Replay replay = grown(GetParam());
  const double before = replay.summary().energy;
  uint64_t parts = 0;
  for (; !is_due(replay); ++parts) {
    ASSERT_LT(parts, kParts);
    replay.round(service(kHours, (2 * parts + 1) % kParts));
  }
  EXPECT_GT(parts, 10);
  EXPECT_LT(replay.summary().energy - before, 0.012 * before);
  for (; flush_urgency(root_model(replay)) < kFlushOverdue; ++parts) {
    ASSERT_LT(parts, kParts);
    replay.round(service(kHours, (2 * parts + 1) % kParts));
  }
  EXPECT_LT(replay.summary().energy - before, 0.03 * before);
}

// It takes the second component, which would else fit the gaps in the last hour.
tensor::Entries steady_pattern() {
  tensor::Entries entries(4);
  for (uint64_t hour = 0; hour < kHours; ++hour) entries.append(block(51, hour));
  return entries;
}

TEST(Waiting, LastsLongerWhileFlushesGainLittleAndShorterOnceTheyGainMuch) {
  Replay replay = grown(1, {}, steady_pattern());
  for (uint64_t part = 0; !is_due(replay); ++part) replay.round(service(kHours, 2 * part + 1));
  flush_now(replay);
  const double patience = root_model(replay).patience;
  EXPECT_GT(patience, 1.4);

  // A few clients become far busier, which time alone cannot explain.
  while (!is_due(replay)) {
    tensor::Entries batch(4);
    for (uint64_t cell = 0; cell < 4 * kServers; ++cell) {
      batch.append({key(cell % 4), key(cell / 4), key(0), key(1)}, 1);
    }
    for (uint64_t hour = 0; hour < kHours; ++hour) {
      std::ranges::fill(batch.keys[kTime], key(hour));
      replay.round(batch);
    }
  }
  const double residual = residual_energy(replay.summary());
  flush_now(replay);
  ASSERT_GT(residual - residual_energy(replay.summary()),
            3 * kUpdatePolicy.usual_gain * allowance(replay.summary()));
  EXPECT_LT(root_model(replay).patience, patience);
}

uint64_t parts_between_flushes(Replay replay) {
  uint64_t part = 0;
  while (!is_due(replay)) replay.round(service(kHours, 2 * part++ + 1));
  flush_now(replay);
  const uint64_t first = part;
  while (!is_due(replay)) replay.round(service(kHours, 2 * part++ + 1));
  return part - first;
}

TEST_P(WaitingTest, FewerChangesWaitWhereMemoryIsShort) {
  EXPECT_LT(2 * parts_between_flushes(grown(GetParam(), {.flush_bytes = 2e4}, steady_pattern())),
            parts_between_flushes(grown(GetParam(), {.flush_bytes = 1e9}, steady_pattern())));
}

// The second component fits the gaps, with 0.06 of the allowance. Its loud labels leap as the gaps
// fill, but it is little of any host's row.
TEST(Waiting, AComponentThatFitsNoiseHastensNoFlush) {
  EXPECT_LT(2 * parts_between_flushes(grown(3, {.flush_bytes = 2e4})),
            parts_between_flushes(grown(3, {.flush_bytes = 1e9})));
}

TEST(Waiting, AHostWhoseRowWasDroppedIsNewAgain) {
  Replay replay = grown(1);
  std::vector cell{key(0), key(99'999), key(0), key(0)};
  tensor::Entries batch = service(kHours, 1);
  batch.append(cell, 1);
  replay.round(batch);
  flush_now(replay);
  Replay::Member& member = replay.members()[0];
  member.store.drop_before(key(1));
  member.model = distrust(member.model);
  refresh_now(replay);
  settle(replay);
  ASSERT_FALSE(replay.rows().find(1, cell[1]));

  batch = service(kHours, 3);
  cell.back() = key(kHours);
  batch.append(cell, 1);
  replay.round(batch);
  EXPECT_TRUE(is_waiting(root_model(replay)));
  EXPECT_TRUE(replay.rows().find(1, cell[1]));
}

TEST(Waiting, ANewTeamForgetsWhatWaitedAndCallsForALookAndTheFitStaysRight) {
  Replay replay = grown(3);
  const double error = fit(replay.summary()) - replay.exact_fit();
  send_parts(replay, 20);
  Replay flushed = replay;
  flush_now(flushed);
  replay.members()[0].model.waiting.reset();
  const Legacy legacy = Legacy::of(replay.members()[1].model);
  study::run_team(3, [&](Team& team) {
    Model& model = replay.members()[team.seat()].model;
    model.summary.accounts.checked = model.summary.accounts.now;  // As a probe leaves them.
    model = regroup(model, legacy);
    EXPECT_FALSE(is_waiting(model));
    EXPECT_TRUE(sweep_due(model.summary));
    EXPECT_NE(need(model.summary), Need::kRefreshNow);
  });
  EXPECT_NEAR(replay.exact_fit(), flushed.exact_fit(), 2e-4);

  for (uint64_t part = 20; part < 25; ++part) replay.round(service(kHours, 2 * part + 1));
  flush_now(replay);
  EXPECT_EQ(replay.summary().nonzeros, measure(replay).nonzeros);
  EXPECT_NEAR(fit(replay.summary()) - replay.exact_fit(), error, 2e-4);
}

// The changes give a client, a silent server and a silent port other rows.
TEST_P(WaitingTest, WhatANewTeamForgotReachesTheRowsAtItsFirstFlushWithAllCells) {
  const UpdatePolicy policy{.solve_after = 0.1};
  Replay replay = grown(GetParam(), {.update = &policy}, second_service());
  tensor::Entries strays = service(kHours, 1);
  for (uint64_t src = 10'000; src < 10'030; ++src)
    strays.append({key(src), key(77'777), key(7777), key(3)}, 1);
  replay.round(strays);
  flush_now(replay);
  tensor::Entries batch = service(kHours, 3);
  for (uint64_t i = 0; i < kServers; ++i) {
    batch.append({key(20 + i), key(77'777), key(0), key(3)}, 3);
    batch.append({key(40 + i), key(i), key(7777), key(3)}, 3);
  }
  replay.round(batch);
  // Together these would be a burst, which does not wait.
  for (uint64_t i = 0; i < kServers; ++i) {
    tensor::Entries one(4);
    one.append({key(8), key(i), key(0), key(3)}, 5);
    replay.round(one);
  }
  const auto wrong = [&](int mode) {
    const study::RowAccuracy rows = replay.row_accuracy(mode);
    return rows.strong - rows.right;
  };
  for (Replay::Member& member : replay.members())
    member.model = owe_rows(regroup(member.model, {}));
  const auto placement = partition::Placement::even(first_nodes(GetParam()), 1);
  study::run_team(GetParam(), [&](Team& team) {
    const Context context{team, placement, {.rank = 2, .update = &policy}};
    Model& model = replay.members()[team.seat()].model;
    model = ready_for_flush(context.settings, model);
    model = join(context, flush(context, model), model).value_or(model);
  });
  for (int mode = 0; mode < kTime; ++mode) ASSERT_GT(wrong(mode), 0) << mode;
  EXPECT_TRUE(awaits_flush(root_model(replay)));

  replay.start_flush();
  replay.round(service(kHours, 5));
  replay.finish_flush();
  for (int mode = 0; mode < kTime; ++mode) EXPECT_EQ(wrong(mode), 0) << mode;
  EXPECT_NEAR(fit(replay.summary()), replay.exact_fit(), 3e-4);
  flush_now(replay);
  EXPECT_FALSE(awaits_flush(root_model(replay)));
}

// A few stray cells tie a server to a component, and its own clients' rows are only its entry. No
// sample of the sources that are read shows when such rows swing.
TEST(Waiting, AServerThatLeansOnUnreadSourcesMakesTheModelSuspect) {
  for (const auto& [members, clients] : {std::pair(1, 0), {1, 8000}, {3, 0}, {3, 8000}}) {
    tensor::Entries entries = second_service();
    for (uint64_t client = 0; client < 8; ++client)
      entries.append({key(client), key(90'000), key(0), key(0)}, 3);
    for (int cell = 0; cell < clients * 8; ++cell)
      entries.append({key(100'000 + cell / 8), key(90'000), key(0), key(cell % 8)}, 1);
    for (uint64_t hour = 0; hour < kHours; ++hour) entries.append(service(hour, 0, 1));
    Replay replay({.settings = {.rank = 2, .effort = 0.002},
                   .values = tensor::Values::kCount,
                   .members = static_cast<size_t>(members)});
    replay.load(entries);
    refresh_now(replay);
    EXPECT_EQ(replay.members()[0].model.upkeep.is_suspect, clients > 0) << members;
  }
}

TEST(Settled, FollowsLabelsThatAreNumberedAnew) {
  tensor::Entries entries(3);
  for (uint64_t i = 0; i < 100; ++i) entries.append({key(5), key(i), key(0)}, 1);
  entries.append({key(6), key(0), key(0)}, 1);
  const auto cells = tensor::Cells::of(entries, tensor::Values::kCount);
  std::vector verdicts(2, Verdicts(100));
  verdicts[0][cells.labels(0)[0] == key(6) ? 0 : 1] = kRestless;
  const auto before =
      Settled::with(nullptr, {cells.labels(), cells.named(), false, verdicts, true});

  const std::vector after{tensor::Labels(std::vector{key(7), key(6), key(5)}),
                          tensor::Labels(std::vector{key(100), key(99)}), cells.labels(2)};
  const auto settled = Settled::fitted(before, after);
  EXPECT_EQ(settled->at(0, 0), kUnjudged);
  EXPECT_EQ(settled->at(0, 1), kRestless);
  EXPECT_EQ(settled->at(0, 2), 0);
  EXPECT_EQ(settled->at(1, 0), kUnjudged);
  EXPECT_EQ(settled->at(1, 1), 0);
  EXPECT_EQ(Settled::fitted(settled, after), settled);
}

}  // namespace
}  // namespace tidecp::cp

// The history of cells: its length, its late rows, and faults in each step of expiry.

#include <spdlog/spdlog.h>

#include "testing/simulation/promises.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

constexpr uint64_t kHour = 3600;
constexpr uint64_t kFirstHour = 490'000;

class RandomWithHistory : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomWithHistory, KeepsEveryPromise) {
  constexpr uint64_t kSeeds = 15;
  Marks marks;
  for (uint64_t seed = kSeeds * GetParam(); seed < kSeeds * (GetParam() + 1); ++seed) {
    Plan plan(seed);
    plan.keep_history();
    Trial trial(plan);
    EXPECT_NO_THROW(trial.play()) << "replay it with: simulate --history " << seed;
    marks.merge(trial.cluster.marks());
  }
  EXPECT_TRUE(marks.contains("the history's cells were read"));
  EXPECT_TRUE(marks.contains("the history had late stripes"));
}

INSTANTIATE_TEST_SUITE_P(Part, RandomWithHistory, testing::Range<uint64_t>(0, 4));

struct Stage {
  const char* name;
  std::function<bool(const ledger::State&)> is_reached;
};

uint64_t window_of(const ledger::State& state) {
  return state.has_window() ? state.latest()->figures.window_start->low : 0;
}

// Of the ledger's objects, the newest is one that no book names yet.
bool has_unrecorded_object(const ledger::State& state) {
  const auto newest = std::ranges::max_element(state.objects.receipts, {},
                                               [](const auto& it) { return it.second.era; });
  return newest != state.objects.receipts.end() && !named_objects(state).contains(newest->first);
}

std::vector<Stage> stages() {
  using ledger::State;
  return {{"FilingHasBegun", [](const State& it) { return it.history.filing.has_value(); }},
          {"APackIsCoded",
           [](const State& it) { return it.history.filing && has_unrecorded_object(it); }},
          {"BinsAreFiled",
           [](const State& it) { return it.history.span && it.history.span->end > window_of(it); }},
          {"TheWindowHasMoved",
           [](const State& it) {
             return window_of(it) > it.catalog.saved_window_start.value_or(Key()).low;
           }},
          {"OnlyTheHistoryHasAStripe",
           [](const State& it) {
             const auto& late = it.history.parts.late;
             return !late.empty() && late.front().number <= it.catalog.saved_through;
           }},
          {"StripesAreBeingFolded", [](const State& it) {
             return !it.history.filing && !it.history.parts.late.empty() &&
                    has_unrecorded_object(it);
           }}};
}

class Expiry : public Scenario, public testing::WithParamInterface<Stage> {
 protected:
  void strike_at_stage(const std::vector<NodeId>& victims, bool loses_disks) {
    ASSERT_TRUE(world().run_until([&] { return GetParam().is_reached(state()); }, 300s, 500us));
    for (const NodeId node : victims) cluster().stop(node, /*power_lost=*/true);
    world().run_for(3s);
    for (const NodeId node : victims) {
      if (loses_disks) drive(node).wipe();
      cluster().start(node);
    }
    demand_convergence(cluster(), clients());
  }
};

TEST_P(Expiry, LosesNoRowToFaultsAtThisStage) {
  Plan plan = calm_plan(5);
  plan.pause = 300ms;
  plan.options.retain_seconds = kHour;
  plan.options.history_seconds = 1000 * kHour;
  found(plan);
  clients().start();
  strike_at_stage({0}, false);
  strike_at_stage({0, 1, 2, 3, 4}, false);
  strike_at_stage({0, 1}, true);
  strike_at_stage({3, 4}, true);
  EXPECT_GT(clients().history().archives.back().cells.size(), 100);
}

INSTANTIATE_TEST_SUITE_P(When, Expiry, testing::ValuesIn(stages()),
                         [](const auto& info) { return info.param.name; });

// It keeps its own account of what the acknowledgements say is stored.
class Archived : public Scenario {
 protected:
  void begin(uint64_t retain_hours, uint64_t history_hours, Plan plan = calm_plan(3)) {
    plan.options.retain_seconds = retain_hours * kHour;
    plan.options.history_seconds = history_hours * kHour;
    trial_.emplace(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
    world().spawn([this] {
      for (;; world().run_for(500ms)) note_starts();
    });
    await(
        [&] { return state().retention.bins != 0 && state().work.workers->size() == plan.nodes; });
  }
  void TearDown() override { trial_.reset(); }

  void await(absl::FunctionRef<bool()> condition,
             std::source_location where = std::source_location::current()) {
    require(world().run_until(condition, 300s, 10ms), "waited in vain in line {}", where.line());
  }
  void await_window(uint64_t hour) {
    await([&] { return window_of(state()) == time_of(hour).low; });
  }

  static Key time_of(uint64_t hour) { return {0, (kFirstHour + hour) * kHour}; }

  // Sends cells of one hour. Half of them are those of any other batch for it.
  serve::Acknowledgement send(uint64_t hour, uint64_t cells = 20) {
    const uint64_t seq = sent_++;
    tensor::Entries entries(flows::kFlowModes);
    CellCounts counts;
    for (uint64_t i = 0; i < cells; ++i) {
      const std::vector<Key> cell{{0, i}, {0, i % 2 * seq}, {0, i % 3}, time_of(hour)};
      entries.append(cell, counts[cell] = 1 + i % 4);
    }
    serve::Acknowledgement ack;
    const auto put = [&](node::Node& node) { ack = node.batches().put("p", seq, entries); };
    while (const auto error = cluster().ask(seq % 2, put)) {
      spdlog::trace("put {}: {}", seq, error->what());
      world().run_for(10ms);
    }
    if (ack.outside_history == 0) batches_.emplace(ack.version, counts);
    return ack;
  }

  void restart(const std::vector<NodeId>& nodes, uint64_t retain_hours, uint64_t history_hours) {
    cluster().options().retain_seconds = retain_hours * kHour;
    cluster().options().history_seconds = history_hours * kHour;
    for (const NodeId node : nodes) cluster().stop(node);
    for (const NodeId node : nodes) cluster().start(node);
  }

  void await_history(uint64_t hour) {
    await(
        [&] { return state().has_window() && state().latest()->stored_start() == time_of(hour); });
  }

  // A batch's rows are gone once any version since has started after them.
  CellCounts stored_in(Version version) {
    note_starts();
    CellCounts stored;
    for (const auto& [first, counts] :
         std::ranges::subrange(batches_.begin(), batches_.upper_bound(version))) {
      const std::ranges::subrange since(starts_.lower_bound(first), starts_.upper_bound(version));
      if (counts.begin()->first.back() < std::ranges::max(since | std::views::values)) continue;
      for (const auto& [cell, count] : counts) stored[cell] += count;
    }
    return stored;
  }

  void note_starts() {
    for (const auto& [number, it] : state().versions.retained)
      starts_[number] = it.published->stored_start();
  }

  // Compares the latest version's window and history with the account, reading after that delay.
  void expect_all_stored(Duration delay = 0s) {
    await([&] { return state().backlog.pending_entries == 0; });
    ledger::Published version;
    tensor::Entries found(flows::kFlowModes);
    const auto read = [&](node::Node& node) LOCKED {
      node.ledger().confirm();
      version = *node.ledger().state().latest();
      const auto view = node.archive().hold(version);
      cluster().machine(1).sleep(delay);
      node.archive().search(*view, {},
                            [&](const auto& cells) { return found.append(cells), true; });
    };
    await([&] {
      return cluster().ledger(1) != nullptr && cluster().ledger(1)->consensus().caught_up();
    });
    const auto error = cluster().ask(1, read);
    ASSERT_FALSE(error) << error->what();
    std::array<tensor::Entries, 2> expected;  // In the history, and in the window.
    for (const auto& [cell, count] : stored_in(version.version)) {
      expected[cell.back() >= version.figures.window_start].append(cell, count);
    }
    EXPECT_EQ(found.size(), expected[0].size());
    EXPECT_EQ(found.digest(), expected[0].digest());
    EXPECT_EQ(version.figures.nonzeros, expected[1].size());
    EXPECT_EQ(version.figures.cell_digest, expected[1].digest());
  }

  // Sends batches for those hours from many clients, until the time is up and `act` has been done.
  void feed_during(uint64_t first, uint64_t last, Duration time, absl::FunctionRef<void()> act) {
    int feeding = 0;
    const Time end = world().now() + time;
    for (; feeding < 8; ++feeding) {
      world().spawn([&] {
        for (; world().now() < end; world().run_for(cluster().random().between(0s, 100ms))) {
          send(first + cluster().random().below(last - first + 1));
        }
        --feeding;
      });
    }
    world().run_for(1s);
    act();
    await([&] { return feeding == 0; });
  }

  std::multimap<Version, CellCounts> batches_;
  std::map<Version, std::optional<Key>> starts_;
  uint64_t sent_ = 0;
};

// No pack is merged, so each hour has a file from every node.
TEST_F(Archived, ASearchForOneHostReadsTheIndexesAndItsOwnFiles) {
  constexpr uint64_t kHours = 6;
  constexpr uint64_t kCells = 3000;
  Plan plan = calm_plan(5);
  plan.options.history.pack_cells = 1;
  plan.options.history.most_merged_cells = 0;
  plan.options.history.cache_bytes = 0;
  begin(1, 100, plan);
  for (uint64_t hour = 0; hour <= kHours; ++hour) {
    send(hour, kCells);
    await_window(hour);
  }
  await([&] { return state().history.parts.late.empty(); });
  // Returns the cells that it found, and the files that it had to open.
  const auto search = [&](int mode, uint64_t host) {
    std::pair<size_t, size_t> counts;
    sealed::Filter filter;
    filter.keys[mode] = flows::KeyRanges{{{0, host}, {0, host}}};
    EXPECT_FALSE(cluster().ask(1, [&](node::Node& node) LOCKED {
      node.archive().search(*node.archive().hold(*node.ledger().state().latest()), filter,
                            [&](const tensor::Entries& cells) {
                              counts.first += cells.size();
                              counts.second += cells.empty() ? 1 : 0;
                              return true;
                            });
    }));
    return counts;
  };
  size_t needless = 0;
  for (uint64_t host = 0; host < kCells; host += 50) {
    const auto [cells, files] = search(flows::kSrc, host);
    ASSERT_EQ(cells, kHours);
    needless += files - kHours + search(flows::kSrc, kCells + host).second;
  }
  EXPECT_LT(20 * needless, kCells / 50 * kHours * (4 + 5));
  EXPECT_EQ(search(flows::kDst, 2).first, kCells / 2);
}

TEST_F(Archived, AMonthInOneGoPassesThroughAWindowOfADay) {
  begin(24, 720);
  int sending = 0;
  for (uint64_t hour = 0; hour < 744; ++hour, ++sending) {
    world().spawn([&, hour] { send(hour), --sending; });
  }
  await([&] { return sending == 0; });
  await_window(720);
  await_history(24);
  expect_all_stored();
  await([&] { return state().history.parts.late.empty() && state().objects.receipts.size() < 60; });
  expect_all_stored();
}

TEST_F(Archived, AGapThatEndsDuringTheLastFilingLetsTheHistoryCatchUp) {
  begin(2, 20);
  send(10);
  await_window(9);
  send(0);
  for (uint64_t hour = 11; hour <= 30; ++hour) send(hour);
  await_window(29);
  EXPECT_LE(state().latest()->stored_start(), time_of(0));
  world().spawn([&] { send(31); });
  ASSERT_TRUE(world().run_until([&] { return state().history.filing.has_value(); }, 300s, 100us));
  let_expire();
  await_window(30);
  await_history(12);
  expect_all_stored();
}

TEST_F(Archived, AnAcknowledgementTellsTheWindowFromTheHistory) {
  begin(2, 5);
  send(10);
  await_history(6);
  for (uint64_t hour = 5; hour <= 9; ++hour) {
    const serve::Acknowledgement ack = send(hour);
    EXPECT_EQ(ack.outside_window, hour < 9 ? 20 : 0);
    EXPECT_EQ(ack.outside_history, hour < 6 ? 20 : 0);
    expect_all_stored();
  }
}

TEST_F(Archived, LateRowsThatOutrunTheFoldsAreRefusedUntilThoseCatchUp) {
  Plan plan = calm_plan(3);
  plan.options.late.entries = 50;
  plan.options.history.fold_after = 2min;
  begin(1, 10, plan);
  send(5);
  await_window(5);
  for (const uint64_t hour : {1, 2, 3}) send(hour);

  tensor::Entries late(flows::kFlowModes);
  late.append({{0, 1}, {0, 1}, {0, 1}, time_of(4)}, 1);
  const auto refusal = cluster().ask(0, [&](node::Node& it) { it.batches().put("late", 0, late); });
  ASSERT_TRUE(refusal);
  EXPECT_EQ(refusal->code(), Code::kBusy);
  EXPECT_STREQ(refusal->what(),
               "rows from before the window arrive faster than the history takes them in");

  send(5);  // The window's own rows still pass, before any fold.
  EXPECT_EQ(state().history.late_entries(), 60);
  expect_all_stored();
  EXPECT_EQ(send(4).outside_history, 0);
  expect_all_stored();
}

TEST_F(Archived, AHeldViewOutlastsFoldsMergesAndExpiry) {
  begin(1, 4);
  for (const uint64_t hour : {0, 1, 2, 3}) send(hour);
  await_window(3);
  let_expire();
  send(1);
  world().spawn([&] {
    for (const uint64_t hour : {1, 2, 20}) world().run_for(40s), send(hour);
  });
  expect_all_stored(10min);
  await_history(17);
  await([&] { return state().history.folded.empty() && state().history.holds.empty(); });
}

TEST_F(Archived, ShorteningTakesEveryMembersWord) {
  begin(2, 10);
  for (uint64_t hour = 0; hour < 10; ++hour) send(hour);
  await_window(8);
  restart({0, 1}, 2, 0);
  world().run_for(60s);
  EXPECT_EQ(send(0).outside_history, 0);
  expect_all_stored();
  restart({2}, 2, 0);
  await_history(8);
  await([&] { return !state().history.span; });
  expect_all_stored();
}

TEST_F(Archived, AMemberWithNoFlagsStopsExpiryAndLoadsNothing) {
  begin(2, 5);
  for (uint64_t hour = 5; hour < 10; ++hour) send(hour);
  await_window(8);
  restart({1}, 0, 0);
  await([&] { return state().retention.bins == 0; });
  for (const uint64_t hour : {0, 30}) EXPECT_EQ(send(hour).outside_history, 0);
  world().run_for(60s);
  EXPECT_EQ(window_of(state()), time_of(8).low);
  expect_all_stored();
}

TEST_F(Archived, AllHoursAreModelledOnceNoMemberHasFlags) {
  begin(2, 5);
  for (uint64_t hour = 5; hour < 10; ++hour) send(hour);
  await_window(8);
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_EQ(window_of(state()), time_of(8).low);
    restart({node}, 0, 0);
    world().run_for(30s);
  }
  await([&] { return !state().has_window(); });
  expect_all_stored();
  restart({0, 1, 2}, 2, 4);
  await_history(6);
  expect_all_stored();
}

TEST_F(Archived, OneFailingDiskDoesNotStopTheWindow) {
  begin(1, 10, calm_plan(5));
  send(0, 500);
  for (uint64_t hour = 1; hour < 5; ++hour) {
    drive(4).conditions().failing_reads = hour < 3 ? INT_MAX : 0;
    drive(4).conditions().fail_writes = hour >= 3;
    send(hour, 500);
    await_window(hour);
  }
  expect_all_stored();
}

TEST_F(Archived, FullDisksDropNoHourAndBatchesComeAgainWithRoom) {
  begin(2, 10);
  for (uint64_t hour = 0; hour < 10; ++hour) send(hour);
  await_window(8);
  let_expire();
  const uint64_t capacity = drive(0).conditions().capacity_bytes;
  for (const NodeId node : {0, 1, 2}) {
    drive(node).conditions().capacity_bytes =
        drive(node).used_bytes() + cluster().options().log.reserve_bytes * 7 / 4;
  }
  await([&] { return state().backlog.refusing.ends_with("is full"); });
  world().run_for(2h + 5min);
  EXPECT_EQ(state().latest()->stored_start(), time_of(0));
  expect_all_stored();
  for (const NodeId node : {0, 1, 2}) drive(node).conditions().capacity_bytes = capacity;
  await([&] { return state().backlog.refusing.empty(); });
  send(12);
  await_history(3);
  expect_all_stored();
}

class RepeatedFaults : public Archived, public testing::WithParamInterface<uint64_t> {};

// Each fault loses the rows, and the next comes as soon as their refresh has given a version.
TEST_P(RepeatedFaults, DoNotStarveExpiry) {
  Plan plan = calm_plan(3);
  plan.network.latency = 2ms;
  begin(3, GetParam(), plan);
  for (uint64_t hour = 0; hour < 4; ++hour) send(hour, 200);
  await_window(1);
  for (uint64_t hour = 4; hour < 16; ++hour) {
    for (const NodeId node : {0, 1, 2}) cluster().stop(node, /*power_lost=*/true);
    for (const NodeId node : {0, 1, 2}) cluster().start(node);
    const Version version = send(hour, 200).version;
    ASSERT_TRUE(world().run_until([&] { return state().latest_version() >= version; }, 300s, 1ms));
    EXPECT_LE(state().latest()->figures.nonzeros, 5 * 200) << "in hour " << hour;
  }
}

INSTANTIATE_TEST_SUITE_P(HistoryHours, RepeatedFaults, testing::Values(0, 100));

class Lengthened : public Archived, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    Plan plan = calm_plan(3);
    plan.seed = GetParam();
    plan.drive.sync_latency = 30ms;  // So that batches are admitted during each step.
    plan.options.history.least_blocks = 1;
    if (GetParam() >= 4) plan.options.engine.files = tiny_files();
    begin(2, 6, plan);
    for (uint64_t hour = 0; hour < 20; ++hour) send(hour), world().run_for(3s);
    await_window(18);
    await_history(14);
  }

  // In odd seeds the root crashes at some point of the change.
  void lengthen(uint64_t retain_hours, uint64_t history_hours) {
    feed_during(10, 19, 12s, [&] {
      restart({2}, retain_hours, history_hours);
      if (GetParam() % 2 == 0) return;
      await([&] { return state().retention.bins != 2 || state().retention.history_bins != 6; });
      world().run_for(cluster().random().between(0s, 2s));
      restart({0}, retain_hours, history_hours);
    });
  }
};

TEST_P(Lengthened, AHistoryTakesOlderRowsAndWhatExpiredStaysAway) {
  lengthen(2, 12);
  EXPECT_EQ(send(8).outside_history, 0);
  expect_all_stored();
}

TEST_P(Lengthened, AWindowTakesItsHoursBackFromTheHistory) {
  lengthen(5, 6);
  await_window(15);
  expect_all_stored();
  restart({0, 1, 2}, 1, 6);
  await_window(19);
  expect_all_stored();
}

TEST_P(Lengthened, AWindowMayOutgrowTheOldHistory) {
  lengthen(8, 12);
  await_window(12);
  restart({0, 1, 2}, 8, 12);
  send(12);
  expect_all_stored();
}

INSTANTIATE_TEST_SUITE_P(Seed, Lengthened, testing::Range<uint64_t>(0, 8));

class ChangingFlags : public Archived, public testing::WithParamInterface<uint64_t> {};

TEST_P(ChangingFlags, NeverLosesOrRepeatsARow) {
  Plan plan = calm_plan(3);
  plan.seed = GetParam();
  plan.options.history = {.least_blocks = 1, .merge_after = 2s};
  plan.drive.sync_latency = 20ms;
  if (GetParam() % 2 == 0) plan.options.engine.files = tiny_files();
  begin(2, 6, plan);
  sim::Random& random = cluster().random();
  for (uint64_t hour = 12; hour < 24; hour += random.below(3)) {
    const uint64_t retain = random.below(7);
    const uint64_t history = retain == 0 || random.chance(0.2) ? 0 : retain + random.below(6);
    feed_during(hour - 12, hour, random.between(1s, 4s), [&] {
      for (const NodeId node : {0, 1, 2}) {
        if (random.chance(0.9)) restart({node}, retain, history);
        world().run_for(random.between(0s, 1s));
      }
    });
    if (random.chance(0.5)) expect_all_stored();
  }
  world().run_for(30s);
  expect_all_stored();
}

INSTANTIATE_TEST_SUITE_P(Seed, ChangingFlags, testing::Range<uint64_t>(0, 16));

}  // namespace
}  // namespace tidecp::simulation

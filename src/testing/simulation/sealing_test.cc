// Sealed files, with faults in each step of their lives.

#include "engine/balance/homecoming.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

constexpr std::string_view kCopies = engine::FileCache::kPrefix;

class Sealed : public Scenario {
 protected:
  // Each bin is sealed soon after its end.
  void stream(NodeId nodes, uint64_t seed, int64_t retained_hours) {
    Plan plan = calm_plan(nodes);
    plan.seed = seed;
    plan.pause = 300ms;
    plan.scan_chance = 0.05;
    plan.options.retain_seconds = retained_hours * 3600;
    plan.options.engine.least_log_bytes = 30'000;
    plan.options.engine.least_checkpoint_bytes = 20;
    plan.options.engine.rebalance_cells = 100;
    plan.options.engine.strategy = strategy_;
    plan.options.engine.files = files_;
    found(plan);
    clients().start();
    ASSERT_TRUE(world().run_until([&] { return sealed_objects().size() >= 3; }, 120s, 100ms));
  }

  void stream_and_rest(NodeId nodes) {
    stream(nodes, 1, 0);
    ASSERT_TRUE(clients().finish(120s));
    world().run_for(30s);
  }

  ledger::ObjectNames sealed_objects() {
    ledger::ObjectNames names;
    state().catalog.name_objects(names);
    return names;
  }

  sim::Drive::Image copies_on(NodeId node) {
    sim::Drive::Image files = drive(node).save();
    std::erase_if(files, [](const auto& file) { return !file.first.starts_with(kCopies); });
    return files;
  }

  // Stops all nodes, changes each of their local copies, and starts them again.
  void restart_all(absl::FunctionRef<void(Bytes& copy)> change) {
    for (const NodeId node : cluster().members()) cluster().stop(node);
    for (const NodeId node : cluster().members()) {
      sim::Drive::Image files = drive(node).save();
      for (auto& [name, bytes] : files) {
        if (name.starts_with(kCopies)) change(bytes);
      }
      drive(node).restore(files);
      cluster().start(node);
    }
    demand_convergence(cluster(), clients());
  }

  uint64_t copy_jobs() { return cluster().marks()["copied the files of the lost tiles in s"]; }
  uint64_t opened_periods() { return cluster().marks()["of files of a period, are worth keeping"]; }

  bool await_recovery() {
    const uint64_t& count =
        cluster().marks()
            ["rebuilt them: the rows after s, the files the other bins their changes and the log"];
    return world().run_until([&, before = count] { return count > before; }, 60s, 100us);
  }

  // Returns how many periods the nodes have opened by the end of the recovery.
  uint64_t restart_with(size_t periods) {
    EXPECT_TRUE(world().run_until([&] { return sealed_objects().size() >= periods; }, 600s, 100ms));
    const uint64_t before = opened_periods();
    for (const NodeId node : cluster().members()) cluster().stop(node);
    for (const NodeId node : cluster().members()) cluster().start(node);
    EXPECT_TRUE(await_recovery());
    return opened_periods() - before;
  }

  uint64_t damage_reports() {
    return cluster().marks()["a local copy of sealed cells is damaged, and is fetched again:"];
  }

  partition::Strategy strategy_ = partition::Strategy::kMaxMinFit;
  engine::FilePolicy files_ = tiny_files();
};

TEST_F(Sealed, ARestartOfAllFetchesNoFile) {
  stream_and_rest(3);
  const ledger::ObjectNames before = sealed_objects();
  restart_all([](Bytes&) {});
  EXPECT_EQ(copy_jobs(), 0);
  EXPECT_EQ(damage_reports(), 0);
  EXPECT_TRUE(sealed_objects().contains(*before.begin()) ||
              sealed_objects().contains(*before.rbegin()));
}

// Rows come up to three bins late. A scan would close the gate, and so call for all files.
TEST_F(Sealed, TheFirstVersionAfterAFailureNeedsOnlyTheFilesThatGetLateRows) {
  stream(3, 1, 0);
  ASSERT_TRUE(world().run_until([&] { return sealed_objects().size() >= 20; }, 600s, 100ms));
  cluster().end_scans();
  world().run_for(2s);
  const std::array before{copies_on(0).size(), copies_on(1).size()};
  const ledger::AttemptNumber attempt = state().work.attempt;
  cluster().stop(2);
  ASSERT_TRUE(world().run_until([&] { return state().latest()->attempt != attempt; }, 30s, 100us));
  for (const NodeId heir : {0, 1}) EXPECT_LE(copies_on(heir).size(), before[heir] + 6);
  ASSERT_TRUE(world().run_until([&] { return copy_jobs() > 0; }, 30s));
  // An heir keeps a file only if enough of it is its own, so the two need not get as many.
  EXPECT_GE(copies_on(0).size() + copies_on(1).size(), before[0] + before[1] + 24);
  cluster().start(2);
}

class Restarted : public Sealed, public testing::WithParamInterface<NodeId> {};

TEST_P(Restarted, ARecoveryOpensOnlyTheFilesThatGetLateRows) {
  const NodeId nodes = GetParam();
  stream(nodes, 1, 0);
  for (const size_t periods : {4, 16}) EXPECT_LE(restart_with(periods), 5 * nodes);
  EXPECT_TRUE(world().run_until([&] { return opened_periods() >= 16 * nodes; }, 30s));
}

INSTANTIATE_TEST_SUITE_P(Sealed, Restarted, testing::Values(1, 3));

// The node that fails has two tiles, so at most two others have anything more to restore.
TEST_F(Sealed, ASecondFailureKeepsWhatTheFirstRecoveryHasDone) {
  files_.least_deferred_labels = 1'000'000;  // So the first opens every file.
  strategy_ = partition::Strategy::kNaive;
  stream(5, 1, 0);
  const ledger::AttemptNumber attempt = state().work.attempt;
  const uint64_t first = restart_with(6);
  const uint64_t before = opened_periods();
  cluster().stop(4);
  ASSERT_TRUE(await_recovery());
  ASSERT_EQ(state().latest()->attempt, attempt);
  ASSERT_GT(first, 0);
  EXPECT_LE(5 * (opened_periods() - before), 2 * first);
  cluster().start(4);
}

// Every seed must keep the promises, and in one of the first few no scan may have closed the gate.
TEST_F(Sealed, ThatHoldsWhileScansGoOn) {
  for (uint64_t seed = 1;; ++seed) {
    stream(3, seed, 0);
    ASSERT_TRUE(world().run_until([&] { return sealed_objects().size() >= 20; }, 600s, 100ms));
    const std::array before{copies_on(0).size(), copies_on(1).size()};
    const ledger::AttemptNumber attempt = state().work.attempt;
    cluster().stop(2);
    ASSERT_TRUE(
        world().run_until([&] { return state().latest()->attempt != attempt; }, 30s, 100us));
    const bool fetched_few =
        copies_on(0).size() <= before[0] + 6 && copies_on(1).size() <= before[1] + 6;
    cluster().start(2);
    if (fetched_few) return;
    ASSERT_LT(seed, 6);
    trial_->conclude();
  }
}

// Late rows in one tile leave no period cold, so the second recovery restores what the first
// deferred. Every seed must keep the promises, and in one of them that restore must still be due.
TEST_F(Sealed, DeferredPeriodsCountOnceAfterASecondRecoveryRestoresThem) {
  for (uint64_t seed = 1;; ++seed) {
    stream(5, seed, 0);
    ASSERT_TRUE(clients().finish(120s));
    world().run_for(30s);
    std::set<Key> times;
    for (const Batch& batch : std::views::values(clients().history().batches))
      times.insert(batch.contents[0].keys.back().begin(), batch.contents[0].keys.back().end());
    tensor::Entries late(flows::kFlowModes);
    for (const Key time : times) late.append({{0, 0}, {0, 0}, {0, 0}, time}, 1);
    const auto restores = [&] {
      return cluster().marks()["restored the old periods of the lost tiles in s"];
    };
    const ledger::StripeNumber through = state().published_through();
    cluster().stop(3);
    world().run_for(10ms);
    clients().send_in_background(clients().new_batch("late", late));
    ASSERT_TRUE(
        world().run_until([&] { return state().published_through() > through; }, 30s, 100us));
    const bool was_due = restores() == 0;
    cluster().stop(4);
    demand_progress(cluster(), clients(), {0, 1, 2});
    for (const NodeId node : {3, 4}) cluster().start(node);
    if (was_due) return;
    ASSERT_LT(seed, 12);
    trial_->conclude();
  }
}

class OneMoreCount : public Sealed {
 protected:
  // Whether a recovery after that count leaves the old periods to the background, in some seed.
  bool lets_old_periods_wait(double count) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      stream(5, seed, 0);
      EXPECT_TRUE(clients().finish(120s));
      tensor::Entries row(flows::kFlowModes);
      Key newest;
      for (const Batch& batch : std::views::values(clients().history().batches))
        newest = std::max(newest, std::ranges::max(batch.contents[0].keys.back()));
      row.append({{0, 0}, {0, 0}, {0, 0}, newest}, count);
      clients().send_in_background(clients().new_batch("one", row));
      world().run_for(30s);
      cluster().stop(3);
      world().run_for(30s);
      cluster().start(3);
      if (cluster().marks()["restored the old periods of the lost tiles in s"] > 0) return true;
      trial_->conclude();
    }
    return false;
  }
};

TEST_F(OneMoreCount, AWholeOneLetsOldPeriodsWait) { EXPECT_TRUE(lets_old_periods_wait(1)); }

TEST_F(OneMoreCount, DISABLED_AFractionLetsOldPeriodsWait) {
  EXPECT_TRUE(lets_old_periods_wait(0.5));
}

TEST_F(Sealed, EveryLocalCopyMayBeEmpty) {
  stream_and_rest(3);
  restart_all([](Bytes& copy) { copy.clear(); });
  EXPECT_GT(copy_jobs(), 0);
}

TEST_F(Sealed, EveryLocalCopyMayHoldAnotherFile) {
  stream_and_rest(3);
  Bytes other = copies_on(2).rbegin()->second;
  restart_all([&](Bytes& copy) {
    other.resize(copy.size());
    copy.swap(other);
  });
  EXPECT_GT(damage_reports(), 0);
}

class Rotten : public Sealed, public testing::WithParamInterface<int> {};

TEST_P(Rotten, CopiesAreMended) {
  stream(3, GetParam(), 0);
  ASSERT_TRUE(clients().finish(120s));
  world().run_for(30s);
  restart_all([](Bytes& copy) {
    for (size_t i = 7; i < copy.size(); i += 50) copy[i] ^= 1;
  });
  ASSERT_GT(damage_reports(), 0);
  world().run_for(30s);
  const uint64_t reports = damage_reports();
  restart_all([](Bytes&) {});
  EXPECT_EQ(damage_reports(), reports);
}

INSTANTIATE_TEST_SUITE_P(Sealed, Rotten, testing::Values(1, 5, 11, 16));

TEST_F(Sealed, RottenCopiesGetTheirOwnBytesBack) {
  strategy_ = partition::Strategy::kNaive;  // No tile moves, so every copy is in use.
  stream_and_rest(3);
  const sim::Drive::Image sound = copies_on(1);
  restart_all([](Bytes& copy) {
    for (size_t i = 7; i < copy.size(); i += 50) copy[i] ^= 1;
  });
  ASSERT_GT(damage_reports(), 0);
  world().run_for(30s);
  size_t compared = 0;
  for (const auto& [name, copy] : copies_on(1)) {
    compared += sound.count(name);
    EXPECT_TRUE(!sound.contains(name) || copy == sound.at(name)) << name;
  }
  EXPECT_GT(compared, 0);
}

TEST_F(Sealed, ALoneNodeSealsAgainFromItsCopyWhenTheCodedOneRots) {
  stream_and_rest(1);
  const ledger::ObjectNames before = sealed_objects();
  trial_->nemesis.note_rot(0);
  cluster().stop(0);
  sim::Drive::Image files = drive(0).save();
  ASSERT_GT(std::erase_if(files, [](const auto& it) { return it.first.starts_with("object-"); }),
            0);
  drive(0).restore(files);
  cluster().start(0);
  const auto is_new = [&](auto id) { return !before.contains(id); };
  demand_progress(cluster(), clients(), {0});
  ASSERT_TRUE(
      world().run_until([&] { return std::ranges::all_of(sealed_objects(), is_new); }, 60s));
  world().run_for(30s);
  restart_all([](Bytes& copy) { copy.clear(); });
}

TEST_F(Sealed, ANodeThatWasStoppedTakesItsOwnTilesBack) {
  stream(5, 1, 0);
  // No tile moves for the sake of a few cells.
  ASSERT_TRUE(
      world().run_until([&] { return state().latest()->figures.nonzeros > 5000; }, 5min, 100ms));
  ASSERT_TRUE(clients().finish(120s));
  world().run_for(30s);
  const partition::Placement before = *state().latest()->placement;
  const auto homes = engine::homes_of(before, state().catalog.checkpoints);
  cluster().terminate(3);
  ASSERT_TRUE(world().run_until([&] { return !cluster().machine(3).up(); }, 60s));
  ASSERT_EQ(state().tiles_of(3), 0);
  cluster().start(3);
  ASSERT_TRUE(world().run_until([&] { return state().tiles_of(3) > 0; }, 60s, 1ms));
  for (const Range range : engine::ranges_of(*state().latest()->placement, 3)) {
    EXPECT_EQ(homes[before.tile_at(std::midpoint(range.first, range.last))], 3);
  }
  EXPECT_EQ(copy_jobs(), 0);
}

TEST_F(Sealed, AnHeirWithAFullDiskReadsTheFilesFromTheOthers) {
  stream_and_rest(5);
  for (const NodeId node : all_but({4}))
    drive(node).conditions().capacity_bytes = drive(node).used_bytes() + (1 << 20);
  cluster().stop(4);
  ASSERT_TRUE(world().run_until([&] { return copy_jobs() > 0; }, 60s));
  world().run_for(1s);
  EXPECT_EQ(compare_cells(cluster(), 0, clients().history()), std::nullopt);
  for (const NodeId node : all_but({4})) drive(node).conditions() = {};
  cluster().start(4);
}

TEST_F(Sealed, OneDiskThatFailsEveryWriteOfACopyKeepsNobodyFromSealing) {
  stream(3, 1, 0);
  drive(2).conditions().failing_prefix = kCopies;
  world().run_for(5s);
  const size_t before = sealed_objects().size();
  EXPECT_TRUE(
      world().run_until([&] { return sealed_objects().size() >= before + 2; }, 120s, 100ms));
  drive(2).conditions() = {};
}

TEST_F(Sealed, AnUnusedCopyStaysForAWhileAndAnUnknownOneDoesNot) {
  strategy_ = partition::Strategy::kNaive;  // No tile moves, so node 0 needs no file of node 1.
  stream_and_rest(3);
  cluster().stop(1);
  cluster().stop(0);
  cluster().stop(2);
  const auto foreign = *copies_on(1).begin();
  sim::Drive::Image files = drive(0).save();
  files.insert({foreign, {"cells-0-1", "x"}});
  drive(0).restore(files);
  restart_all([](Bytes&) {});
  world().run_for(1min);
  EXPECT_FALSE(drive(0).has_file("cells-0-1"));
  EXPECT_TRUE(drive(0).has_file(foreign.first));
  world().run_for(tiny_files().unused_life);
  EXPECT_FALSE(drive(0).has_file(foreign.first));
}

TEST_F(Sealed, ExpiredFilesLeaveEveryDisk) {
  stream(3, 1, 5);
  const ledger::ObjectNames objects = sealed_objects();
  const sim::Drive::Image copies = copies_on(1);
  ASSERT_FALSE(copies.empty());
  const auto are_gone = [&] {
    const sim::Drive::Image left = copies_on(1);
    return std::ranges::none_of(objects, [&](auto id) { return state().objects.contains(id); }) &&
           std::ranges::none_of(copies, [&](const auto& it) { return left.contains(it.first); });
  };
  EXPECT_TRUE(world().run_until(are_gone, 300s, 1s));
}

enum class Moment : uint8_t { kDrafting, kWritten, kCoded, kRecorded, kSaved, kExpired, kDropped };
enum class Blow : uint8_t { kRootCrashes, kAllCrash, kAllLosePower, kDiskIsEmptied, kDiskGoesBack };

class Struck : public Sealed, public testing::WithParamInterface<std::tuple<Moment, Blow>> {
 protected:
  bool await(absl::FunctionRef<bool()> condition) {
    return world().run_until(condition, 120s, 100us);
  }

  bool is_drafting() {
    return std::ranges::any_of(cluster().members(), [this](NodeId node) {
      return drive(node).has_file(fmt::format("{}draft", kCopies));
    });
  }

  bool await_sealing(Moment moment) {
    if (!await([&] { return is_drafting(); })) return false;
    const auto known = state().objects.receipts;
    const auto is_new = [&](const auto& object) { return !known.contains(object.first); };
    const auto is_recorded = [&] { return state().catalog.newest().is_sealed(); };
    switch (moment) {
      case Moment::kDrafting:
        return true;
      case Moment::kWritten:
        return await([&] { return !is_drafting(); });
      case Moment::kCoded:
        return await([&] { return std::ranges::any_of(state().objects.receipts, is_new); });
      default:
        return await(is_recorded) &&
               (moment == Moment::kRecorded || await([&] { return !is_recorded(); }));
    }
  }

  bool await_expiry(Moment moment) {
    const auto has_moved = [&] {
      return state().latest()->figures.window_start > state().catalog.saved_window_start;
    };
    return await(has_moved) && (moment == Moment::kExpired || await([&] { return !has_moved(); }));
  }

  void strike(Blow blow, const sim::Drive::Image& earlier) {
    const bool hits_all = blow == Blow::kAllCrash || blow == Blow::kAllLosePower;
    const NodeId one = blow == Blow::kRootCrashes ? 0 : 1;
    const std::set<NodeId> victims = hits_all ? cluster().members() : std::set{one};
    for (const NodeId node : victims) cluster().stop(node, blow >= Blow::kAllLosePower);
    if (blow == Blow::kDiskIsEmptied) drive(one).wipe();
    if (blow == Blow::kDiskGoesBack) drive(one).restore(earlier);
    if (!hits_all) demand_progress(cluster(), clients(), all_but({one}));
    for (const NodeId node : victims) cluster().start(node);
    demand_convergence(cluster(), clients());
  }
};

TEST_P(Struck, TheCellsStayExact) {
  const auto [moment, blow] = GetParam();
  const uint64_t seed = 1 + 5 * static_cast<uint64_t>(moment) + static_cast<uint64_t>(blow);
  stream(seed % 2 == 0 ? 3 : 5, seed, 5);
  const sim::Drive::Image earlier = drive(1).save();
  world().run_for(20s);
  ASSERT_TRUE(moment < Moment::kExpired ? await_sealing(moment) : await_expiry(moment));
  strike(blow, earlier);
}

INSTANTIATE_TEST_SUITE_P(
    Sealed, Struck,
    testing::Combine(testing::Values(Moment::kDrafting, Moment::kWritten, Moment::kCoded,
                                     Moment::kRecorded, Moment::kSaved, Moment::kExpired,
                                     Moment::kDropped),
                     testing::Values(Blow::kRootCrashes, Blow::kAllCrash, Blow::kAllLosePower,
                                     Blow::kDiskIsEmptied, Blow::kDiskGoesBack)));

}  // namespace
}  // namespace tidecp::simulation

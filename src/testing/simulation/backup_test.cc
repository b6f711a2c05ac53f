// Backups that are made under random faults, and restored into other clusters under more of them.

#include "tools/backup/backup.h"

#include <gmock/gmock.h>

#include <fstream>

#include "env/os/scratch_folder.h"
#include "testing/simulation/promises.h"
#include "testing/simulation/scenario_test.h"
#include "testing/simulation/simulated_link.h"
#include "tools/backup/restore.h"

namespace tidecp::simulation {
namespace {

using backup::Folder;

// Ends a command as SIGKILL would.
struct Killed {};

struct BackedUp {
  History history;
  std::optional<Time> began;  // The last backup that succeeded.
};

// The requests are slow, so that saves, expiry and faults come in the middle of each backup.
BackedUp back_up_under_faults(const Plan& plan, Folder& folder) {
  Trial trial(plan, std::getenv("TIDECP_VERBOSE") != nullptr);
  Cluster& cluster = trial.cluster;
  SimulatedLink link(cluster);
  BackedUp result;
  bool has_faults = true;
  bool is_done = false;
  link.before_request = [&](std::string_view) {
    link.sleep(cluster.random().below(1500) * 1ms);
    if (cluster.random().chance(0.03) || (!has_faults && result.began)) throw Killed();
  };
  cluster.world().spawn([&] {
    while (has_faults || !result.began) {
      const Time began = cluster.now();
      try {
        if (back_up(link, folder).manifest.batches > 0) result.began = began;
      } catch (const Error&) {
        cluster.mark("a backup failed");
      } catch (const Killed&) {
        cluster.mark("a backup was killed");
      }
    }
    is_done = true;
  });
  trial.clients.start();
  cluster.world().run_for(8s);
  for (int step = 0; step < plan.fault_steps; ++step) trial.nemesis.step();
  has_faults = false;
  trial.conclude();
  EXPECT_TRUE(cluster.world().run_until([&] { return is_done; }, 600s, 1s));
  result.history = trial.clients.history();
  return result;
}

backup::RestoreReport restore_under_faults(Cluster& cluster, const Folder& folder) {
  SimulatedLink link(cluster);
  int faults_left = 4;
  link.before_request = [&](std::string_view path) {
    if (faults_left == 0 || !cluster.random().chance(path == backup::Apply::kPath ? 0.5 : 0.05)) {
      return;
    }
    --faults_left;
    if (cluster.random().chance(0.4)) throw Killed();
    cluster.world().spawn([&cluster] {
      const NodeId victim = cluster.any_of(cluster.members());
      cluster.world().run_for(cluster.random().below(200) * 1ms);
      cluster.stop(victim);
      cluster.world().run_for(cluster.random().below(5) * 1s);
      cluster.start(victim);
    });
  };
  for (;;) {
    try {
      return restore(link, folder);
    } catch (const Killed&) {
      cluster.mark("a restore was killed");
    }
  }
}

// All members must agree.
bool is_trial(Cluster& cluster) {
  std::set<bool> answers;
  for (const NodeId member : cluster.members()) {
    const auto ask = [&](node::Node& node) {
      answers.insert(node.services().cluster.trial() != 0);
    };
    EXPECT_TRUE(cluster.world().run_until([&] { return !cluster.ask(member, ask); }, 60s, 1s));
  }
  EXPECT_EQ(answers.size(), 1);
  return answers.contains(true);
}

void promote_under_faults(Cluster& cluster) {
  const NodeId victim = cluster.any_of(cluster.members());
  bool is_back = false;
  cluster.world().spawn([&] {
    cluster.world().run_for(cluster.random().below(20) * 1ms);
    cluster.stop(victim);
    cluster.start(victim);
    is_back = true;
  });
  const auto is_promoted = [&] {
    return !cluster.ask(cluster.any_of(cluster.members()),
                        [](node::Node& node) { node.services().cluster.promote(); });
  };
  EXPECT_TRUE(cluster.world().run_until(is_promoted, 120s, 1s));
  cluster.world().run_until([&] { return is_back; }, 10s);
  EXPECT_FALSE(is_trial(cluster));
}

// Throws Violation if the cells of the history are not those that the clients sent.
std::optional<Error> compare_archive(Cluster& cluster, History history) {
  Clients clients(cluster);
  if (!clients.read_archive(0)) return Error(Code::kUnavailable, "the history cannot be read");
  history.reads = clients.history().reads;
  history.archives = clients.history().archives;
  check_archives(history);
  return std::nullopt;
}

class Restored : public testing::TestWithParam<int> {};

TEST_P(Restored, HasExactlyTheBatchesThatItCovers) {
  const os::ScratchFolder scratch;
  Folder folder(scratch / "backup", Folder::Use::kWrite);
  Plan original(GetParam());
  if (GetParam() % 3 == 0) original.keep_history();
  const BackedUp backed_up = back_up_under_faults(original, folder);

  Plan other(GetParam() + 1'000'000);
  other.options.settings.values = original.options.settings.values;
  other.options.retain_seconds = original.options.retain_seconds;
  other.options.history_seconds = original.options.history_seconds;
  if (GetParam() % 2 == 0) other.options.settings = original.options.settings;
  Trial trial(other, std::getenv("TIDECP_VERBOSE") != nullptr);
  Cluster& cluster = trial.cluster;
  const backup::RestoreReport report = restore_under_faults(cluster, folder);
  EXPECT_GE(report.version, report.manifest.version + ledger::kLeastGap);

  for (const bool restarts : {false, true}) {
    ASSERT_TRUE(cluster.world().run_until([&] { return nodes_up(cluster) == cluster.members(); },
                                          600s, 1s));
    if (restarts) {
      for (const NodeId node : cluster.members()) cluster.stop(node);
      for (const NodeId node : cluster.members()) cluster.start(node);
    }
    std::optional<Error> error;
    const auto is_compared = [&] {
      error = compare_cells(cluster, 0, backed_up.history);
      if (!error && other.options.history_seconds != 0)
        error = compare_archive(cluster, backed_up.history);
      return !error || error->code() == Code::kCorrupt;
    };
    cluster.world().run_until(is_compared, 120s, 1s);
    ASSERT_FALSE(error) << error->what();
    // The trial outlasts the faults of the restore, and its end a restart of all.
    EXPECT_EQ(is_trial(cluster), !restarts);
    if (!restarts) promote_under_faults(cluster);
  }
  for (const auto& [id, batch] : backed_up.history.batches) {
    if (batch.acknowledged() != nullptr && batch.acknowledged()->ended < backed_up.began) {
      EXPECT_TRUE(cluster.ledger(0)->producers().has(id));
    }
  }
  demand_tidiness(cluster);
}

int count_seeds() {
  const char* wanted = std::getenv("TIDECP_BACKUP_SEEDS");
  return wanted == nullptr ? 24 : std::stoi(wanted);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Restored, testing::Range(0, count_seeds()));

class Transfers : public Scenario {
 protected:
  void back_up_a_batch() {
    found(3);
    SimulatedLink link(cluster());
    ASSERT_GT(back_up(link, folder_).manifest.batches, 0);
  }

  const os::ScratchFolder scratch_;
  Folder folder_{scratch_ / "backup", Folder::Use::kWrite};
};

TEST_F(Transfers, ABackupKeepsWhatSavesHaveReplacedSinceItBegan) {
  found(3);
  clients().start();
  world().run_for(10s);
  SimulatedLink link(cluster());
  link.before_request = [&](std::string_view path) {
    if (path != backup::ReadLog::kPath) return;
    const ledger::StripeNumber last = state().catalog.last();
    ASSERT_TRUE(clients().finish(10s));
    ASSERT_TRUE(world().run_until([&] { return state().catalog.saved_through >= last; }, 60s));
    world().run_for(10s);
  };
  EXPECT_GT(back_up(link, folder_).manifest.log.size(), 0);
}

TEST_F(Transfers, ABackupReadsOnlyTheFilesThatHaveChangedOrWhoseTurnItIs) {
  namespace fs = std::filesystem;
  Plan plan = calm_plan(3);
  plan.options.retain_seconds = 3600;
  plan.options.history_seconds = 1000 * 3600;
  found(plan);
  clients().start();
  ASSERT_TRUE(world().run_until([&] { return !state().history.parts.packs.empty(); }, 120s, 100ms));
  ASSERT_TRUE(clients().finish(60s));
  world().run_for(90s);
  SimulatedLink link(cluster());
  const std::vector<backup::Manifest::Object> objects = back_up(link, folder_).manifest.objects;
  const backup::Manifest::Object object = *std::ranges::find(
      objects, state().history.parts.packs.front().extent.object, &backup::Manifest::Object::id);
  const fs::path file = folder_.path() / backup::object_name(object.id);
  const auto run_after = [&](Duration time) {
    const auto then = fs::file_time_type::clock::now() - time;
    for (const auto& entry : fs::directory_iterator(folder_.path())) {
      if (entry.last_write_time() < then + time + 1h) fs::last_write_time(entry, then - 1s);
    }
    fs::last_write_time(folder_.path() / "manifest", then);
    return back_up(link, folder_, false, {.least_bytes = 0});
  };
  const auto read = [&] { folder_.read(file.filename(), [](BytesView) {}); };
  const auto spoil = [&] { std::fstream(file).write("rot!rot!", 8); };

  const backup::BackupReport soon = run_after(0s);
  uint64_t of_objects = 0;
  for (const auto& each : soon.manifest.objects) of_objects += each.bytes;
  EXPECT_LE(soon.checked_bytes, soon.bytes - of_objects);
  EXPECT_LT(soon.copied_bytes, soon.bytes - object.bytes);
  spoil();
  run_after(0s);
  EXPECT_THROW(read(), Error);
  run_after(backup::CheckPolicy().cycle);
  EXPECT_NO_THROW(read());
  spoil();
  fs::last_write_time(file, fs::file_time_type::clock::now() + 2h);
  run_after(0s);
  EXPECT_NO_THROW(read());
}

TEST_F(Transfers, TheNextBackupAnswersForWhatHappenedDuringTheLast) {
  namespace fs = std::filesystem;
  found(3);
  clients().start();
  world().run_for(10s);
  ASSERT_TRUE(clients().finish(60s));
  SimulatedLink link(cluster());
  std::optional<fs::file_time_type> first_read_at;
  link.before_request = [&](std::string_view path) {
    if (!first_read_at && (path == backup::ReadLog::kPath || path == backup::ReadObject::kPath))
      first_read_at = fs::file_time_type::clock::now();
  };
  const backup::Manifest::Object object = back_up(link, folder_).manifest.objects.back();
  const std::string name = backup::object_name(object.id);
  EXPECT_LE(folder_.last_run_at().value(), first_read_at.value());
  EXPECT_TRUE(folder_.seems_unchanged(name, object.bytes));
  fs::last_write_time(folder_.path() / name, *first_read_at);
  EXPECT_FALSE(folder_.seems_unchanged(name, object.bytes));
}

TEST_F(Transfers, NameFullDisksAndSucceedOnceThereIsRoom) {
  const auto set_capacity = [&](uint64_t bytes) {
    for (const NodeId node : cluster().members()) drive(node).conditions().capacity_bytes = bytes;
  };
  const auto fails_with = [](Code code) {
    return testing::Throws<Error>(
        testing::AllOf(testing::Property(&Error::code, code),
                       testing::Property(&Error::what, testing::HasSubstr("room"))));
  };
  found(3);
  SimulatedLink link(cluster());
  set_capacity(cluster().options().log.reserve_bytes);
  EXPECT_THAT([&] { back_up(link, folder_); }, fails_with(Code::kFull));
  EXPECT_TRUE(state().backups.holds.empty());
  set_capacity(1 << 30);
  back_up(link, folder_);

  trial_.emplace(calm_plan(3));
  SimulatedLink to_empty(cluster());
  to_empty.before_request = [&](std::string_view path) {
    if (path == backup::Apply::kPath) set_capacity(cluster().options().log.reserve_bytes);
  };
  EXPECT_THAT([&] { restore(to_empty, folder_); }, fails_with(Code::kConflict));
  to_empty.before_request = [&](std::string_view) { set_capacity(1 << 30); };
  EXPECT_GT(restore(to_empty, folder_).version, 0);
  trial_.reset();
}

TEST_F(Transfers, ARestoreWritesAroundAFullDisk) {
  found(3);
  clients().start();
  world().run_for(10s);
  SimulatedLink link(cluster());
  back_up(link, folder_);

  trial_.emplace(calm_plan(5));
  ASSERT_TRUE(world().run_until([&] { return nodes_up(cluster()).size() == 5; }, 60s, 250ms));
  drive(4).conditions().capacity_bytes = cluster().options().log.reserve_bytes;
  SimulatedLink to_empty(cluster());
  EXPECT_GT(restore(to_empty, folder_).version, 0);
  trial_.reset();
}

TEST_F(Transfers, ThatWereKilledEndByThemselves) {
  found(3);
  SimulatedLink link(cluster());
  back_up(link, folder_);
  const auto die_midway = [](std::string_view path) {
    if (path == backup::ReadObject::kPath || path == backup::FinishUpload::kPath) throw Killed();
  };
  link.before_request = die_midway;
  EXPECT_THROW(back_up(link, folder_), Killed);
  EXPECT_EQ(state().backups.holds.size(), 1);
  EXPECT_TRUE(world().run_until([&] { return state().backups.holds.empty(); }, 600s, 1s));

  trial_.emplace(calm_plan(3));
  SimulatedLink to_empty(cluster());
  to_empty.before_request = die_midway;
  EXPECT_THROW(restore(to_empty, folder_), Killed);
  world().run_for(1s);
  EXPECT_EQ(clients().put(0, clients().new_batch("early")).error, Code::kBusy);
  demand_progress(cluster(), clients(), cluster().members(), 600s);
}

// Kills a restore once a node has begun to apply it.
void kill_while_applying(SimulatedLink& link, const Folder& folder) {
  link.before_request = [requests = 0](std::string_view path) mutable {
    if (path == backup::Apply::kPath && ++requests == 2) throw Killed();
  };
  EXPECT_THROW(restore(link, folder), Killed);
  link.before_request = [](std::string_view) {};
}

TEST_F(Transfers, ARestoreThatWasKilledAfterItsUploadEndsHoweverLateItIsRunAgain) {
  back_up_a_batch();
  trial_.emplace(calm_plan(3));
  SimulatedLink link(cluster());
  kill_while_applying(link, folder_);
  world().run_for(2 * backup::kLease);
  ASSERT_NE(state().backups.restored_from, 0);
  ASSERT_FALSE(clients().put(0, clients().new_batch("later")).error);
  EXPECT_GT(restore(link, folder_).version, 0);
  EXPECT_THROW(restore(link, folder_), Error);
  trial_.reset();
}

TEST_F(Transfers, ARestoreDoesNotGetTheFailureOfAnother) {
  back_up_a_batch();
  Folder right(scratch_ / "right", Folder::Use::kWrite);
  SimulatedLink to_source(cluster());
  back_up(to_source, right);
  trial_.emplace(calm_plan(1));
  SimulatedLink link(cluster());
  kill_while_applying(link, folder_);
  EXPECT_EQ(restore(link, right).manifest.id, state().backups.restored_from);
  trial_.reset();
}

TEST_F(Transfers, NothingBoundsTheAgeOfARestoredBatch) {
  back_up_a_batch();
  trial_.emplace(calm_plan(1));
  SimulatedLink link(cluster());
  restore(link, folder_);
  const ledger::StripeNumber last = state().catalog.last();
  EXPECT_FALSE(cluster().ask(
      0, [&](node::Node& node) { EXPECT_EQ(node.ledger().staleness(last - 1), std::nullopt); }));
  trial_.reset();
}

TEST_F(Transfers, APromotedRestoreInheritsAFolderOfFormat1) {
  back_up_a_batch();
  const backup::Manifest earlier = *folder_.manifest();
  folder_.commit(earlier, std::nullopt);
  trial_.emplace(calm_plan(3));
  SimulatedLink link(cluster());
  restore(link, folder_);
  ASSERT_FALSE(clients().put(0, clients().new_batch("later")).error);
  EXPECT_THROW(back_up(link, folder_), Error);
  ASSERT_FALSE(cluster().ask(0, [](node::Node& node) { node.services().cluster.promote(); }));
  EXPECT_GT(back_up(link, folder_).manifest.batches, earlier.batches);
  trial_.reset();
}

TEST_F(Transfers, ABackupFirstDeletesWhatAKilledOneLeft) {
  back_up_a_batch();
  const std::vector<std::string> earlier = names_in(*folder_.manifest());
  const std::string left = backup::object_name({7});
  Folder::Writer(folder_, left).finish();
  SimulatedLink link(cluster());
  link.before_request = [](std::string_view path) {
    if (path == backup::ReadLog::kPath || path == backup::ReadObject::kPath) throw Killed();
  };
  EXPECT_THROW(back_up(link, folder_), Killed);
  EXPECT_FALSE(exists(folder_.path() / left));
  for (const std::string& name : earlier) EXPECT_TRUE(exists(folder_.path() / name));
  trial_.reset();
}

}  // namespace
}  // namespace tidecp::simulation

// Reads that fail and bytes that rot, where no other node can make up for them. And what a resume
// does to the numbers that clients have seen.

#include "cluster/ledger/skip.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Disks : public Scenario {
 protected:
  void restart_all() {
    for (const NodeId node : cluster().members()) cluster().stop(node);
    for (const NodeId node : cluster().members()) cluster().start(node);
  }

  // Changes a byte of each file whose name starts so, beneath the page cache.
  void rot(std::string_view prefix, size_t offset) {
    trial_->nemesis.note_rot(0);
    for (const auto& [name, bytes] : drive(0).save()) {
      if (name.starts_with(prefix) && offset < bytes.size()) drive(0).rot(name, offset);
    }
  }
};

class StuckFile : public Scenario, public testing::WithParamInterface<const char*> {};

TEST_P(StuckFile, KeepsNoLaterFileOfItsKindOnTheDisk) {
  Plan plan = calm_plan(3);
  plan.pause = 300ms;
  plan.options.retain_seconds = 2 * 3600;
  plan.options.engine.least_log_bytes = 30'000;
  plan.options.engine.least_checkpoint_bytes = 20;
  plan.options.engine.files = tiny_files();
  plan.options.engine.files.unused_life = 1s;
  plan.options.log.file_bytes = 1 << 10;
  found(plan);
  clients().start();
  const auto files = [&] {
    std::set<std::string> names;
    for (const auto& [name, bytes] : drive(2).save()) {
      if (name.starts_with(GetParam())) names.insert(name);
    }
    return names;
  };
  ASSERT_TRUE(world().run_until([&] { return !files().empty(); }, 5min, 100ms));
  // Whichever order the files are removed in, one of these comes before most later ones.
  std::set<std::string>& stuck = drive(2).conditions().stuck_files;
  world().run_for(60s);
  stuck = files();
  world().run_for(60s);
  std::set<std::string> later = files();
  std::erase_if(later, [&](const std::string& name) { return stuck.contains(name); });
  ASSERT_FALSE(later.empty());
  const auto none_is_left_of = [&](const std::set<std::string>& some) {
    return std::ranges::none_of(files(),
                                [&](const std::string& name) { return some.contains(name); });
  };
  EXPECT_TRUE(world().run_until([&] { return none_is_left_of(later); }, 5min, 1s));
  const std::set<std::string> mended = std::exchange(stuck, {});
  EXPECT_TRUE(world().run_until([&] { return none_is_left_of(mended); }, 2min, 1s));
}

INSTANTIATE_TEST_SUITE_P(Disks, StuckFile, testing::Values("log-", "object-", "cells-"));

TEST_F(Disks, ReadErrorsInARecoveryLoseNothing) {
  found(2);
  world().run_for(20s);
  for (const NodeId node : {0, 1}) cluster().stop(node);
  cluster().start(0);
  world().run_for(5s);
  trial_->nemesis.note_rot(0);
  drive(0).conditions().failing_reads = 1000;
  cluster().start(1);
  ASSERT_TRUE(world().run_until([&] { return state().catalog.needs_repair; }, 30s));
  drive(0).conditions().failing_reads = 0;
  restart_all();
  demand_progress(cluster(), clients(), {0, 1});
}

TEST_F(Disks, AFileThatCouldNotBeReadIsKeptForAPinnedVersion) {
  found(1);
  world().run_for(20s);
  sim::Drive::Image before = drive(0).save();
  const Version pinned = clients().pin(0, 1h).value().version;
  std::map<std::string, size_t> appended_at;
  for (const auto& [name, bytes] : drive(0).save()) {
    if (name.starts_with("log-") && bytes.size() > before[name].size())
      appended_at[name] = before[name].size();
  }
  ASSERT_EQ(appended_at.size(), 1);
  const auto& [name, offset] = *appended_at.begin();
  restart_all();
  demand_progress(cluster(), clients(), {0});
  world().run_for(30s);

  cluster().stop(0);
  trial_->nemesis.note_rot(0);
  const Bytes whole = drive(0).save().at(name);
  drive(0).rot(name, offset + 20);
  drive(0).drop_caches();
  cluster().start(0);
  demand_progress(cluster(), clients(), {0});
  world().run_for(20s);

  cluster().stop(0);
  sim::Drive::Image image = drive(0).save();
  ASSERT_TRUE(image.contains(name));
  image[name] = whole;
  drive(0).restore(image);
  cluster().start(0);
  demand_progress(cluster(), clients(), {0});
  EXPECT_TRUE(clients().read_factors(0, pinned));
  cluster().ask(0, [](node::Node& node) { node.versions().unpin("1"); });
}

TEST_F(Disks, TheScrubMendsWhatTheNextStartWouldMiss) {
  found(1);
  world().run_for(20s);
  rot("log-", 20);
  rot("control-", 5);
  world().run_for(100s);
  drive(0).drop_caches();
  restart_all();
  demand_progress(cluster(), clients(), {0});
}

class Resumes : public Scenario {
 protected:
  void put_three_clocks_ahead() {
    for (const NodeId node : cluster().members()) {
      cluster().machine(node).conditions().wall_skew_seconds = node < 3 ? 1'000'000 : 0;
    }
  }
};

TEST_F(Resumes, OneWrongClockDoesNotSetTheNumbers) {
  found(5);
  const int64_t born = state().founding.born;
  for (const NodeId wrong : {0, 1, 2}) {
    for (const NodeId node : cluster().members()) {
      cluster().stop(node, true);
      cluster().machine(node).conditions().wall_skew_seconds = node == wrong ? 0 : 200'000;
    }
    for (const NodeId node : {0, 1, 2}) cluster().start(node);
    const Version least = ledger::number_at(cluster().machine(4).wall_seconds(), born);
    const auto resumed = [&] {
      return !cluster().ask(wrong, [](node::Node& node) { node.cluster().resume(false); });
    };
    ASSERT_TRUE(world().run_until(resumed, 20s, 500ms));
    EXPECT_GE(state().versions.least, least);
    EXPECT_LT(state().versions.least, least + 30'000'000'000);
    for (const NodeId node : {3, 4}) cluster().start(node);
    demand_convergence(cluster(), clients());
  }
}

TEST_F(Resumes, OneWrongClockDoesNotSetTheBirth) {
  for (const NodeId wrong : {0, 1, 2}) {
    trial_.emplace(calm_plan(3));
    for (const NodeId node : {0, 1, 2}) {
      cluster().machine(node).conditions().wall_skew_seconds = node == wrong ? 1'000'000 : 0;
    }
    demand_convergence(cluster(), clients());
    const int64_t now = cluster().machine((wrong + 1) % 3).wall_seconds();
    EXPECT_NEAR(state().founding.born, now - 86'400, 100);
  }
}

TEST_F(Resumes, FastClocksOnTheFirstNodesDoNotSetTheBirth) {
  trial_.emplace(calm_plan(7));
  put_three_clocks_ahead();
  demand_convergence(cluster(), clients());
  EXPECT_NEAR(state().founding.born, cluster().machine(6).wall_seconds() - 86'400, 100);
}

TEST_F(Resumes, TheMiddleClockIsNotOneOfAFewThatAreFastWhileOthersAreSilent) {
  found(7);
  put_three_clocks_ahead();
  for (const NodeId node : {4, 5, 6}) cluster().stop(node);
  std::optional<int64_t> middle;
  const auto ask = [&](node::Node& node) {
    middle = node.ledger().consensus().middle_wall_seconds();
  };
  cluster().ask(0, ask);
  EXPECT_NEAR(middle.value_or(0), cluster().machine(3).wall_seconds(), 100);
  cluster().stop(3);
  cluster().ask(0, ask);
  EXPECT_EQ(middle, std::nullopt);
  for (const NodeId node : {3, 4, 5, 6}) cluster().start(node);
}

TEST_F(Resumes, LatestAndResendsNameNoVersionFromBeforeTheJump) {
  found(3);
  const ledger::BatchId id = clients().new_batch("late");
  const Version awaited = clients().put(0, id).version;
  ASSERT_LT(state().latest_version(), awaited);
  for (const NodeId node : {0, 1, 2}) cluster().stop(node, true);
  for (const NodeId node : {0, 1}) cluster().start(node);

  bool resumed = false;
  world().spawn([&] {
    while (cluster().ask(0, [](node::Node& node) { node.cluster().resume(false); }))
      world().run_for(100ms);
    resumed = true;
  });
  std::optional<Document> first;
  ASSERT_TRUE(world().run_until([&] { return (first = clients().read(1)).has_value(); }, 60s));
  EXPECT_GT(first->version, awaited);
  EXPECT_EQ(clients().put(1, id).version, first->version);
  ASSERT_TRUE(world().run_until([&] { return resumed; }, 60s));
  cluster().start(2);
}

}  // namespace
}  // namespace tidecp::simulation

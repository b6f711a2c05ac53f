// Minorities that answer the leader, and still keep work from being finished.

#include <gmock/gmock.h>

#include "consensus/messages.h"
#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class HalfBroken : public Scenario {
 protected:
  std::vector<NodeId> followers(size_t count) {
    const std::set<NodeId> all = all_but({cluster().leader().value()});
    return {std::prev(all.end(), static_cast<int>(count)), all.end()};
  }

  // Each in its own turn, until `mended_`.
  void keep_pausing(const std::vector<NodeId>& nodes, Duration awake, Duration asleep,
                    void (sim::Machine::*pause)() = &sim::Machine::pause) {
    for (int turn = 0; const NodeId node : nodes) {
      const Duration start = (awake + asleep) * turn++ / std::ssize(nodes);
      world().spawn([=, this] {
        for (world().run_for(start); !mended_; world().run_for(awake)) {
          (cluster().machine(node).*pause)();
          world().run_for(asleep);
          cluster().machine(node).resume();
        }
      });
    }
  }

  bool leaves_out(const std::vector<NodeId>& nodes, Duration limit) {
    const auto works = [this](NodeId node) { return state().is_worker(node); };
    return world().run_until([&] { return std::ranges::none_of(nodes, works); }, limit);
  }

  void found_under_load(NodeId nodes, Duration compute = 200us) {
    Plan plan = calm_plan(nodes);
    plan.compute = compute;
    found(plan);
    clients().start();
  }

  void found_sparse() {
    Plan plan = calm_plan(25);
    plan.options.topology = {.most_watched = 16, .most_connected = 16};
    found(plan);
    clients().start();
    world().run_for(10s);
  }

  void expect_versions(const std::vector<NodeId>& faulty, Duration length, Duration limit) {
    for (const Time end = world().now() + length; world().now() < end; world().run_for(1s)) {
      demand_progress(cluster(), clients(), all_but(faulty), limit);
    }
  }

  void TearDown() override {
    mended_ = true;
    world().fabric().set_filter({});
    world().run_for(10s);
    Scenario::TearDown();
  }

  bool mended_ = false;
};

TEST_F(HalfBroken, NodesThatPauseInTurnDoNotStopVersions) {
  found_under_load(11, 20ms);
  const std::vector<NodeId> faulty = followers(5);
  keep_pausing(faulty, 3s, 3s);
  expect_versions(faulty, 120s, 25s);
}

TEST_F(HalfBroken, NodesThatPauseTooBrieflyToBeLostAreLeftOut) {
  found_under_load(11, 20ms);
  const std::vector<NodeId> faulty = followers(5);
  keep_pausing(faulty, 1500ms, 1200ms);
  expect_versions(faulty, 120s, 25s);
}

TEST_F(HalfBroken, SoAreNodesThatKeepTheirLockForAsLong) {
  found_under_load(11, 20ms);
  const std::vector<NodeId> faulty = followers(5);
  keep_pausing(faulty, 1500ms, 1200ms, &sim::Machine::hold_lock);
  expect_versions(faulty, 120s, 25s);
}

TEST_F(HalfBroken, ANodeBehindASlowLinkIsLeftOut) {
  found_under_load(5);
  for (const Duration delay : {400ms, 1000ms}) {
    const NodeId far = delay < 1s ? cluster().leader().value() : followers(1).front();
    world().fabric().delay(far, delay);
    ASSERT_TRUE(leaves_out({far}, 60s));
    world().run_for(10s);
    expect_versions({far}, 60s, 5s);
    world().fabric().heal();
    ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 5; }, 60s));
  }
}

TEST_F(HalfBroken, ANodeThatRestartsWithItsFaultIsNotWrittenTo) {
  found_under_load(3);
  const NodeId far = followers(1).front();
  world().fabric().delay(far, 1s);
  ASSERT_TRUE(leaves_out({far}, 60s));
  const BootId boot = state().roster.find(far)->boot;
  cluster().stop(far);
  cluster().start(far);
  ASSERT_TRUE(world().run_until([&] { return state().roster.find(far)->boot != boot; }, 60s, 10ms));
  const auto is_away = [&] { return state().roster.find(far)->booted_at < state().work.attempt; };
  ASSERT_TRUE(world().run_until(is_away, 10s, 10ms));
  const ledger::AttemptNumber attempt = state().work.attempt;
  expect_versions({far}, 30s, 5s);
  EXPECT_FALSE(state().is_worker(far));
  EXPECT_EQ(state().work.attempt, attempt);
  world().fabric().heal();
}

// Each candidate would connect to every node.
TEST_F(HalfBroken, ALateLeaderOfASparseClusterHandsOverToOneCandidate) {
  found_sparse();
  const NodeId late = cluster().leader().value();
  std::set<NodeId> candidates;
  world().fabric().set_filter([&](NodeId from, NodeId, Lane, BytesView message) {
    if (wire::Reader(message).get<net::MessageKind>() == consensus::Canvass::kKind)
      candidates.insert(from);
    return true;
  });
  world().fabric().delay(late, 400ms);
  ASSERT_TRUE(world().run_until([&] { return cluster().leader() != late; }, 90s, 10ms));
  EXPECT_TRUE(world().run_until([&] { return cluster().leader().has_value(); }, 500ms, 10ms));
  EXPECT_EQ(candidates.size(), 1);
  EXPECT_TRUE(leaves_out({late}, 60s));
  world().fabric().heal();
}

TEST_F(HalfBroken, ASparseClusterWaitsForAWorkerThatOnlyTheLeaderMisses) {
  found_sparse();
  const NodeId missed = followers(3).front();
  const uint64_t attempt = state().work.attempt;
  world().fabric().set_filter([&](NodeId from, NodeId, Lane lane, BytesView) {
    return from != missed || lane != Lane::kControl;
  });
  world().run_for(3s);
  world().fabric().set_filter({});
  expect_versions({}, 10s, 5s);
  EXPECT_EQ(state().work.attempt, attempt);
}

TEST_F(HalfBroken, ANodeThatIsPromptOnlyNowAndThenIsNotTakenBack) {
  found_under_load(5);
  const NodeId far = followers(1).front();
  const auto is_back = [&] { return state().is_worker(far); };
  world().fabric().delay(far, 1s);
  ASSERT_TRUE(leaves_out({far}, 60s));
  for (int turn = 0; turn < 5; ++turn) {
    EXPECT_FALSE(world().run_until(is_back, 15s));
    world().fabric().heal();
    EXPECT_FALSE(world().run_until(is_back, 14s));
    world().fabric().delay(far, 1s);
  }
  world().fabric().heal();
  EXPECT_TRUE(world().run_until(is_back, 60s));
}

TEST_F(HalfBroken, ANodeThatIsBackBeforeItsTilesAreRebuiltKeepsThem) {
  found(5);
  const NodeId paused = followers(1).front();
  const size_t tiles = state().tiles_of(paused);
  const Version version = state().latest_version();
  for (const NodeId node : cluster().members()) cluster().machine(node).conditions().compute = 50ms;
  cluster().machine(paused).pause();
  ASSERT_TRUE(world().run_until([&] { return !state().is_worker(paused); }, 5s, 10ms));
  cluster().machine(paused).resume();
  ASSERT_TRUE(world().run_until([&] { return state().latest_version() > version; }, 60s, 10ms));
  EXPECT_EQ(state().tiles_of(paused), tiles);
  for (const NodeId node : cluster().members()) cluster().machine(node).conditions() = {};
}

TEST_F(HalfBroken, ANodeWhoseDiskHangsIsLeftOutUntilItWorks) {
  found_under_load(3);
  const NodeId stuck = followers(1).front();
  drive(stuck).conditions().hangs = true;
  ASSERT_TRUE(leaves_out({stuck}, 20s));
  expect_versions({stuck}, 20s, 5s);
  drive(stuck).conditions() = {};
  EXPECT_TRUE(world().run_until([&] { return state().is_worker(stuck); }, 1min));
}

TEST_F(HalfBroken, ANodeWhoseReadsHangInAFilingIsLeftOutUntilTheyEnd) {
  Plan plan = calm_plan(3);
  plan.options.retain_seconds = 3600;
  plan.options.history_seconds = 360'000;
  found(plan);
  clients().start();
  const NodeId stuck = followers(1).front();
  drive(stuck).conditions().reads_hang = true;
  ASSERT_TRUE(leaves_out({stuck}, 60s));
  expect_versions({stuck}, 20s, 5s);
  drive(stuck).conditions() = {};
  EXPECT_TRUE(world().run_until([&] { return state().is_worker(stuck); }, 1min));
}

TEST_F(HalfBroken, ANodeWhoseReadsOfSealedCellsHangIsLeftOut) {
  Plan plan = calm_plan(3);
  plan.pause = 300ms;
  plan.options.engine.least_log_bytes = 30'000;
  plan.options.engine.least_checkpoint_bytes = 20;
  plan.options.engine.files = tiny_files();
  found(plan);
  clients().start();
  const NodeId stuck = followers(1).front();
  ASSERT_TRUE(world().run_until([&] { return drive(stuck).has_file("cells-"); }, 5min));
  drive(stuck).conditions().reads_hang = true;
  ASSERT_TRUE(leaves_out({stuck}, 60s));
  expect_versions({stuck}, 20s, 5s);
  drive(stuck).conditions() = {};
}

TEST_F(HalfBroken, ANodeThatLosesOnlyItsTeamsMessagesIsFoundOut) {
  found_under_load(5);
  const NodeId deaf = followers(2).front();
  world().fabric().set_filter([deaf](NodeId from, NodeId to, Lane lane, BytesView message) {
    return to != deaf || from == deaf || lane != Lane::kRound || message.size() < 40;
  });
  expect_versions({deaf}, 200s, 40s);
}

TEST_F(HalfBroken, ANodeThatCannotReachSomeWritersKeepsNoBatchWaiting) {
  found(18);
  const std::vector<NodeId> few = followers(17);
  for (const NodeId other : few | std::views::drop(12)) world().fabric().cut(few[0], other);
  world().run_for(20s);
  for (int batch = 0; batch < 20; ++batch) {
    EXPECT_FALSE(clients().put(few[0], clients().new_batch("probe")).error);
  }
  world().fabric().heal();
}

TEST_F(HalfBroken, ANodeThatIsCutOffGivesUpAVerification) {
  found(3);
  const NodeId asked = followers(1).front();
  const auto verify = [&](node::Node& node) { node.cluster().verify(1); };
  for (const NodeId node : cluster().members()) cluster().machine(node).set_slowness(10);
  world().spawn([this, asked] {
    world().run_for(50ms);
    world().fabric().partition({asked});
  });
  const Time start = world().now();
  const std::optional<Error> error = cluster().ask(asked, verify);
  ASSERT_TRUE(error);
  EXPECT_THAT(error->what(), testing::HasSubstr("did not answer"));
  EXPECT_LT(world().now() - start, 10s);
  for (const NodeId node : cluster().members()) cluster().machine(node).set_slowness(1);
  world().fabric().heal();
}

TEST_F(HalfBroken, ABusyClusterWithSlowLinksAndDisksBarsNobody) {
  found_under_load(7, 20ms);
  const ledger::AttemptNumber attempt = state().work.attempt;
  world().fabric().conditions().latency = 80ms;
  for (const NodeId node : cluster().members()) drive(node).conditions().sync_latency = 100ms;
  world().run_for(180s);
  EXPECT_EQ(state().work.attempt, attempt);
  world().fabric().conditions() = {};
}

}  // namespace
}  // namespace tidecp::simulation

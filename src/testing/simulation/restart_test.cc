// Planned stops, and other moves of tiles that spare a node.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Restarts : public Scenario {
 protected:
  bool await_end(NodeId node, Duration limit) {
    return world().run_until([&] { return cluster().node(node) == nullptr; }, limit);
  }

  void bring_back(NodeId node) {
    cluster().start(node);
    ASSERT_TRUE(world().run_until([&] { return state().is_worker(node); }, 30s));
  }
};

TEST_F(Restarts, EachNodeInTurnCostsNoTileNoPinAndNoWaitForALeader) {
  found(5);
  clients().start();
  const Version pinned = clients().pin(0, 3min).value().version;
  world().run_for(15s);  // Only the pin keeps it now.
  for (NodeId node = 0; node < 5; ++node) {
    Time led_at = cluster().now();
    cluster().terminate(node);
    const auto has_ended = [&] {
      if (cluster().leader()) led_at = cluster().now();
      EXPECT_LT(cluster().now() - led_at, 300ms);
      if (!state().is_worker(node)) EXPECT_EQ(state().tiles_of(node), 0);
      return cluster().node(node) == nullptr || HasFailure();
    };
    ASSERT_TRUE(world().run_until(has_ended, 30s));
    EXPECT_FALSE(state().is_worker(node));
    EXPECT_NE(cluster().leader().value_or(node), node);
    EXPECT_TRUE(clients().read_factors((node + 1) % 5, pinned));
    bring_back(node);
  }
  EXPECT_TRUE(clients().read_factors(4, pinned));
}

TEST_F(Restarts, APinOutlastsOneCrashAfterAnother) {
  found(3);
  const Version pinned = clients().pin(0, 3min).value().version;
  for (const NodeId node : {0, 1, 2, 0}) {
    cluster().stop(node);
    cluster().start(node);
    world().run_for(8s);
    EXPECT_TRUE(clients().read_factors(node, pinned));
  }
}

TEST_F(Restarts, AKilledProcessIsNotWaitedForAndASilentLeaderNoLongerThanAnother) {
  found(5);
  const auto time_to_leave_out = [&](NodeId node, bool refusals) {
    world().fabric().conditions().refusals = refusals;
    const Time began = cluster().now();
    cluster().stop(node);
    EXPECT_TRUE(world().run_until([&] { return !state().is_worker(node); }, 10s));
    const Duration took = cluster().now() - began;
    cluster().start(node);
    demand_convergence(cluster(), clients());
    return took;
  };
  EXPECT_LT(time_to_leave_out((cluster().leader().value() + 1) % 5, true), 500ms);
  EXPECT_LT(time_to_leave_out(cluster().leader().value(), true), 1900ms);
  EXPECT_LT(time_to_leave_out(cluster().leader().value(), false), 1900ms);
  EXPECT_LT(time_to_leave_out((cluster().leader().value() + 1) % 5, false), 1500ms);
}

TEST_F(Restarts, ABusyProcessIsWaitedForLongerThanASilentOne) {
  found(5);
  const ledger::AttemptNumber attempt = state().work.attempt;
  const NodeId node = (cluster().leader().value() + 1) % 5;
  cluster().machine(node).hold_lock();
  world().run_for(1600ms);
  cluster().machine(node).resume();
  world().run_for(5s);
  cluster().machine(node).pause();
  world().run_for(1s);
  cluster().machine(node).resume();
  world().run_for(5s);
  EXPECT_EQ(state().work.attempt, attempt);
}

// Where a new attempt is cheaper than the wait, `Silent` holds instead.
TEST_F(Restarts, APausedProcessIsWaitedForIfANewAttemptWouldTakeLonger) {
  found(5);
  for (const NodeId node : cluster().members()) cluster().machine(node).conditions().compute = 50ms;
  const NodeId lost = (cluster().leader().value() + 2) % 5;
  const Version version = state().latest_version();
  cluster().stop(lost);
  ASSERT_TRUE(world().run_until([&] { return state().latest_version() > version; }, 60s, 10ms));
  for (const NodeId node : cluster().members()) cluster().machine(node).conditions() = {};
  world().run_for(5s);
  const ledger::AttemptNumber attempt = state().work.attempt;
  const NodeId node = (cluster().leader().value() + 1) % 5;
  cluster().machine(node).pause();
  world().run_for(1600ms);
  cluster().machine(node).resume();
  world().run_for(5s);
  EXPECT_EQ(state().work.attempt, attempt);
  cluster().start(lost);
}

class Silent : public Scenario, public testing::WithParamInterface<NodeId> {
 protected:
  // Their machines still answer. Returns how long the others took to go on without them.
  Duration stop_processes(const std::vector<NodeId>& nodes) {
    const Time began = cluster().now();
    for (const NodeId node : nodes) cluster().machine(node).pause();
    const auto works = [this](NodeId node) { return state().is_worker(node); };
    EXPECT_TRUE(world().run_until([&] { return std::ranges::none_of(nodes, works); }, 30s, 10ms));
    const Duration took = cluster().now() - began;
    fmt::print("{} of {} nodes were left out after {:.2f} s\n", nodes.size(),
               cluster().members().size(), to_seconds(took));
    EXPECT_EQ(state().work.workers->size(), cluster().members().size() - nodes.size());
    for (const NodeId node : nodes) cluster().machine(node).resume();
    EXPECT_TRUE(world().run_until([&] { return std::ranges::all_of(nodes, works); }, 120s, 100ms));
    world().run_for(2s);
    return took;
  }
};

// TIDECP_NODES gives another size.
TEST_P(Silent, NodesAreLeftOutAsSoonAtAnySize) {
  const char* wanted = std::getenv("TIDECP_NODES");
  const NodeId nodes = wanted != nullptr ? std::stoul(wanted) : GetParam();
  found(nodes);
  world().run_for(2s);
  EXPECT_LT(stop_processes({(cluster().leader().value() + 1) % nodes}), 1500ms);
  EXPECT_LT(stop_processes({cluster().leader().value()}), 2s);
  std::vector<NodeId> zone;
  for (NodeId node = cluster().leader().value() % 3; node < nodes; node += 3) zone.push_back(node);
  EXPECT_LT(stop_processes(zone), 2500ms);
}

INSTANTIATE_TEST_SUITE_P(Restarts, Silent, testing::Values(9, 36));

TEST_F(Restarts, ManyNodesSoonReplaceALeaderThatIsCutOff) {
  found(45);
  const NodeId leader = cluster().leader().value();
  world().fabric().partition({leader});
  EXPECT_TRUE(world().run_until([&] { return !state().is_worker(leader); }, 2s));
  world().fabric().heal();
}

TEST_F(Restarts, ANodeThatIsCutOffSoonSendsClientsElsewhere) {
  found(5);
  const NodeId leader = cluster().leader().value();
  const auto time_to_fail = [&] {
    const Time began = cluster().now();
    EXPECT_TRUE(clients().put(leader, clients().new_batch("late")).error);
    EXPECT_FALSE(clients().read(leader));
    return cluster().now() - began;
  };
  world().fabric().partition({leader});
  EXPECT_LT(time_to_fail(), 2s);
  world().run_for(30s);
  EXPECT_LT(time_to_fail(), 100ms);
  world().fabric().heal();
  demand_progress(cluster(), clients(), {leader}, 30s);
}

// After one failure the coded rows build on the old fragments. After two, those are too few.
TEST_F(Restarts, TheFirstVersionAfterAFailureOutlivesAMinorityOfItsWorkers) {
  found(9);
  for (const NodeId lost : {1, 2}) {
    const auto resumed = [&] {
      return cluster().marks()["its coded rows build on those of version"];
    };
    const uint64_t resumed_before = resumed();
    for (NodeId node = 9 - lost; node < 9; ++node) cluster().stop(node);
    const auto is_out = [&] { return state().latest()->workers->size() == 9 - lost; };
    ASSERT_TRUE(world().run_until(is_out, 30s));
    EXPECT_EQ(resumed() - resumed_before, lost == 1 ? 8 : 0);
    const Version version = state().latest_version();
    world().run_for(100ms);
    for (const NodeId node : {1, 2, 3}) cluster().stop(node);
    for (const NodeId node : {1, 2, 3}) {
      sim::Drive::Image files = drive(node).save();
      std::erase_if(files, [](const auto& file) { return file.first.starts_with("model-"); });
      drive(node).restore(files);
      cluster().start(node);
    }
    world().run_for(4s);
    EXPECT_TRUE(clients().read_factors(0, version));
    for (NodeId node = 9 - lost; node < 9; ++node) cluster().start(node);
    demand_convergence(cluster(), clients());
  }
  EXPECT_EQ(cluster().marks()["some rows are lost, so a full refresh solves them again"], 0);
}

TEST_F(Restarts, AVersionOfFiveNodesOutlivesTwoOfThemThoughOneIsRemoved) {
  found(5);
  world().run_for(20s);
  const Version version = state().latest_version();
  ASSERT_FALSE(cluster().ask(0, [](node::Node& node) { node.cluster().remove_node(4); }));
  ASSERT_TRUE(world().run_until([&] { return state().roster.find(4) == nullptr; }, 5s));
  cluster().retire(4);
  cluster().stop(3);
  cluster().start(3);
  world().run_for(2s);
  EXPECT_TRUE(clients().read_factors(0, version));
}

TEST_F(Restarts, NodesThatAllStopTogetherDoNotWaitForEachOther) {
  found(5);
  for (NodeId node = 0; node < 5; ++node) cluster().terminate(node);
  const Time began = cluster().now();
  for (NodeId node = 0; node < 5; ++node) EXPECT_TRUE(await_end(node, 10s));
  EXPECT_LT(cluster().now() - began, 4s);
  for (NodeId node = 0; node < 5; ++node) cluster().start(node);
}

TEST_F(Restarts, AHandOverGoesOnWhenAnotherNodeCrashesInIt) {
  found(5);
  clients().start();
  const NodeId leader = cluster().leader().value();
  const NodeId stopping = (leader + 1) % 5;
  cluster().terminate(stopping);
  ASSERT_TRUE(world().run_until([&] { return state().is_stopping(stopping); }, 1s));
  cluster().stop(leader);
  ASSERT_TRUE(await_end(stopping, 30s));
  EXPECT_EQ(state().tiles_of(stopping), 0);
  for (const NodeId node : {leader, stopping}) cluster().start(node);
}

TEST_F(Restarts, ANodeThatIsBrieflySlowStaysAtWork) {
  Plan plan = calm_plan(5);
  plan.options.engine.first_tiles_per_node = 16;
  found(plan);
  clients().start();
  const ledger::AttemptNumber attempt = state().work.attempt;
  const NodeId slow = (cluster().leader().value() + 1) % 5;
  const size_t tiles = state().tiles_of(slow);
  const auto versions_in = [&](Duration time) {
    const Version before = state().latest_version();
    world().run_for(time);
    return state().latest_version() - before;
  };
  const Version in_health = versions_in(12s);
  cluster().machine(slow).set_slowness(300);
  EXPECT_LT(2 * versions_in(12s), in_health);
  cluster().machine(slow).set_slowness(1);
  world().run_for(15s);
  EXPECT_EQ(state().work.attempt, attempt);
  EXPECT_GT(state().tiles_of(slow), tiles / 2);
}

}  // namespace
}  // namespace tidecp::simulation

// Disks that take no more, and what removals and pins must wait for.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Room : public Scenario {
 protected:
  // Batches, checkpoints and pins find no room there. The control log does.
  void fill(NodeId node) {
    drive(node).conditions().capacity_bytes =
        drive(node).used_bytes() + cluster().options().log.reserve_bytes / 2;
  }
  void enlarge(NodeId node) { drive(node).conditions().capacity_bytes = uint64_t{1} << 40; }

  size_t fragment_bytes(NodeId node) {
    size_t bytes = 0;
    for (const auto& [name, file] : drive(node).save()) {
      if (name.starts_with("log-")) bytes += file.size();
    }
    return bytes;
  }

  void ask_to_remove(NodeId node) {
    ASSERT_FALSE(
        cluster().ask(0, [&](node::Node& service) { service.cluster().remove_node(node); }));
  }
  void await_removal(NodeId node) {
    ASSERT_TRUE(world().run_until([&] { return state().roster.find(node) == nullptr; }, 2min));
    cluster().retire(node);
  }

  // Of four nodes. The pin is named "old", and both holders of the last share are gone.
  Version pin_a_lost_version() {
    const Version lost = state().latest_version();
    ask_to_remove(3);
    await_removal(3);
    // Until the others have learnt of it, they need a quorum of the four too.
    const auto knows = [&](NodeId node) {
      return cluster().ledger(node)->state().roster.find(3) == nullptr;
    };
    EXPECT_TRUE(world().run_until([&] { return knows(1) && knows(2); }, 10s));
    cluster().stop(0, true);
    drive(0).wipe();
    cluster().start(0);
    const auto is_pinned = [&] {
      cluster().ask(1, [&](node::Node& node) {
        node.ledger().propose(ledger::PinVersion{lost, {1h, "old"}});
      });
      return state().versions.pins.contains("old");
    };
    EXPECT_TRUE(world().run_until(is_pinned, 10s, 100ms));
    return lost;
  }
};

TEST_F(Room, ANodeWhoseWritesFailIsNotUp) {
  found(3);
  const NodeId failing = (cluster().leader().value() + 1) % 3;
  drive(failing).conditions().fail_writes = true;
  demand_progress(cluster(), clients(), all_but({failing}));
  world().run_for(20s);
  EXPECT_EQ(nodes_up(cluster()), all_but({failing}));
  drive(failing).conditions().fail_writes = false;
  EXPECT_TRUE(world().run_until([&] { return nodes_up(cluster()).size() == 3; }, 30s, 100ms));
}

TEST_F(Room, ARemovalIsRefusedWhileMostOtherDisksAreFull) {
  found(4);
  ASSERT_FALSE(state().is_drained(3));
  for (const NodeId node : {0, 1}) fill(node);
  world().run_for(5s);
  const auto error = cluster().ask(0, [](node::Node& node) { node.cluster().remove_node(3); });
  ASSERT_TRUE(error);
  EXPECT_EQ(error->code(), Code::kConflict);
  enlarge(1);
  world().run_for(5s);
  ask_to_remove(3);
  await_removal(3);
  enlarge(0);
}

TEST_F(Room, ARemovalGoesOnWhileDisksOnlyLackTheRoomForBatches) {
  found(4);
  ASSERT_FALSE(state().is_drained(3));
  for (const NodeId node : {0, 1}) {
    drive(node).conditions().capacity_bytes =
        drive(node).used_bytes() + cluster().options().log.reserve_bytes * 7 / 4;
  }
  ASSERT_TRUE(world().run_until([&] { return !state().backlog.refusing.empty(); }, 30s, 100ms));
  ask_to_remove(3);
  await_removal(3);
  for (const NodeId node : {0, 1}) enlarge(node);
}

TEST_F(Room, ARemovalIsRefusedUntilTheDisksHaveRoomForTheLargerFragments) {
  Plan plan = calm_plan(4);
  plan.producers = 0;
  found(plan);
  clients().flood(300);
  world().run_for(3min);
  // Each has room for a third of what it holds, and must store half as much again.
  for (const NodeId node : cluster().members()) {
    drive(node).conditions().capacity_bytes =
        drive(node).used_bytes() + cluster().options().log.reserve_bytes + fragment_bytes(node) / 3;
  }
  world().run_for(1s);
  const auto error = cluster().ask(0, [](node::Node& node) { node.cluster().remove_node(3); });
  ASSERT_TRUE(error);
  EXPECT_EQ(error->code(), Code::kConflict);
  for (const NodeId node : cluster().members()) enlarge(node);
  world().run_for(1s);
  ask_to_remove(3);
  await_removal(3);
}

// Whether the next node waits for all to be up and is killed, or is told to stop at once.
class AfterARemoval : public Room, public testing::WithParamInterface<bool> {};

TEST_P(AfterARemoval, TheStopOfAnotherNodeLeavesEveryVersionReadable) {
  found(5);
  ask_to_remove(4);
  await_removal(4);
  if (GetParam()) {
    ASSERT_TRUE(world().run_until([&] { return nodes_up(cluster()).size() == 4; }, 1min, 100ms));
    cluster().stop(3);
  } else {
    cluster().terminate(3);
    ASSERT_TRUE(world().run_until([&] { return !cluster().machine(3).up(); }, 1min));
  }
  const ledger::Versions readable = state().versions.retained;
  for (const auto& [version, retained] : readable | std::views::reverse) {
    const std::vector<NodeId>& holders = *retained.published->workers;
    EXPECT_EQ(std::ranges::count(holders, 4), 0) << "version " << version;
  }
  EXPECT_TRUE(clients().read_factors(0, state().latest_version()));
  cluster().start(3);
}

INSTANTIATE_TEST_SUITE_P(, AfterARemoval, testing::Bool());

TEST_F(Room, AVersionOutlastsTwoRemovalsInARow) {
  found(4);
  demand_progress(cluster(), clients(), {0});
  const Version version = state().latest_version();
  for (const NodeId node : {3, 2}) {
    ask_to_remove(node);
    await_removal(node);
  }
  if (state().versions.retained.contains(version)) EXPECT_TRUE(clients().read_factors(0, version));
}

// Release 0.4.0 leaves such pins, since it stores no rows.
TEST_F(Room, APinWhoseRowsWentWithARemovedNodeHoldsUpNoOther) {
  Plan plan = calm_plan(4);
  plan.producers = 0;
  found(plan);
  const Version lost = pin_a_lost_version();
  for (int turn = 0; turn < 6; ++turn) {
    demand_progress(cluster(), clients(), {1, 2});
    world().run_for(4s);
    const Time began = world().now();
    EXPECT_FALSE(cluster().ask(1, [](node::Node& node) { node.versions().pin(1s, "new"); }));
    EXPECT_LT(world().now() - began, 5s);
  }
  EXPECT_FALSE(state().kept.versions.contains(lost));
  cluster().ask(1, [](node::Node& node) { node.versions().unpin("old"); });
}

TEST_F(Room, APinWhoseLastShareIsLostLeavesNoFragmentsAndStopsDiscarding) {
  Plan plan = calm_plan(4);
  plan.producers = 0;
  plan.options.engine.pin_bundle_bytes = 0;
  found(plan);
  const Version lost = pin_a_lost_version();
  world().run_for(3min);
  const size_t before = fragment_bytes(1);
  const fragments::Era era = state().catalog.oldest_era;
  world().run_for(3min);
  EXPECT_FALSE(state().kept.versions.contains(lost));
  EXPECT_LE(fragment_bytes(1), before);
  EXPECT_EQ(state().catalog.oldest_era, era);
  cluster().ask(1, [](node::Node& node) { node.versions().unpin("old"); });
}

TEST_F(Room, APinThatFindsNoneLeavesNoFragments) {
  found(3);
  world().run_for(2min);
  for (const NodeId node : {0, 1}) fill(node);
  world().run_for(5s);
  const size_t before = fragment_bytes(2);
  EXPECT_TRUE(cluster().ask(2, [](node::Node& node) { node.versions().pin(1h, "a"); }));
  world().run_for(10s);
  EXPECT_LE(fragment_bytes(2), before);
  for (const NodeId node : {0, 1}) enlarge(node);
}

TEST_F(Room, ACopyThatGotNoPinIsFreedOnceADiskIsFull) {
  found(3);
  world().run_for(2min);
  // The last record of a write, whose client has gone.
  cluster().ask(0, [](node::Node& node) {
    const ledger::State& known = node.ledger().state();
    node.versions().pin(1h, "a");
    const ledger::Keep keep{known.latest_version(), known.kept.versions.begin()->second};
    node.versions().unpin("a");
    node.ledger().propose(keep);
  });
  world().run_for(30s);
  ASSERT_FALSE(state().kept.versions.empty());
  fill(0);
  EXPECT_TRUE(world().run_until([&] { return state().kept.versions.empty(); }, 30s));
  enlarge(0);
}

TEST_F(Room, SteadyPinsLeaveTimeToRepairAnOlderOne) {
  found(3);
  clients().flood(50);
  world().run_for(10s);
  const Version old = clients().pin(0, 1h).value().version;
  const auto copy = [&] { return state().kept.versions.at(old).front().receipt.id; };
  const fragments::ObjectId before = copy();
  ASSERT_EQ(state().kept.versions.at(old).front().receipt.k, 2);
  // A version then comes out during every write of a pin.
  drive(1).conditions().sync_latency = 300ms;
  const auto goes_on = std::make_shared<bool>(true);
  world().spawn([this, goes_on] {
    while (*goes_on) {
      clients().flood(1);
      world().spawn(
          [this] { cluster().ask(2, [](node::Node& node) { node.versions().pin(1s, "brief"); }); });
      world().run_for(40ms);
    }
  });
  world().run_for(2s);
  cluster().ask(0, [&](node::Node& node) {
    node.ledger().propose(ledger::Audit{0, node.ledger().state().roster.find(0)->boot, {before}});
  });
  EXPECT_TRUE(world().run_until([&] { return copy() != before; }, 10s));
  *goes_on = false;
  drive(1).conditions().sync_latency = 1ms;
  world().run_for(10s);
  cluster().ask(0, [](node::Node& node) { node.versions().unpin("1"); });
}

}  // namespace
}  // namespace tidecp::simulation

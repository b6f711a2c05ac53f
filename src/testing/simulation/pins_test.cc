// A granted pin is kept, and every version says how stale it is.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Pins : public Scenario {
 protected:
  // Afterwards only the pin keeps that version, and it lacks a batch.
  void pin_on(NodeId nodes) {
    found(nodes);
    pinned_ = clients().pin(0, 1h).value().version;
    demand_progress(cluster(), clients(), {0});
    world().run_for(15s);
  }

  void TearDown() override {
    if (!HasFailure()) cluster().ask(0, [](node::Node& node) { node.versions().unpin("1"); });
    Scenario::TearDown();
  }

  void expect_readable(NodeId node) {
    EXPECT_TRUE(clients().read_factors(node, pinned_));
    const auto error = cluster().ask(node, [&](node::Node& service) {
      const auto view = service.versions().view({.version = pinned_});
      view->top_of_all(3);
      EXPECT_LT(view->staleness().seconds, serve::Staleness::kUnknown);
    });
    EXPECT_FALSE(error) << error->what();
  }

  void await_up() {
    ASSERT_TRUE(
        world().run_until([&] { return nodes_up(cluster()) == cluster().members(); }, 2min, 20ms));
  }

  Version pinned_ = 0;
};

TEST_F(Pins, OutlastAnyTwoOfFiveAway) {
  pin_on(5);
  for (NodeId first = 0; first < 5; ++first) {
    const std::vector<NodeId> away = {first, (first + 1) % 5};
    for (const NodeId node : away) cluster().stop(node, true);
    demand_progress(cluster(), clients(), all_but(away));
    for (const NodeId node : all_but(away)) expect_readable(node);
    for (const NodeId node : away) cluster().start(node);
    await_up();
  }
}

TEST_F(Pins, OutlastARestartOfAll) {
  pin_on(3);
  for (const NodeId node : {0, 1, 2}) cluster().stop(node);
  for (const NodeId node : {0, 1, 2}) cluster().start(node);
  await_up();
  for (const NodeId node : {0, 1, 2}) expect_readable(node);
}

// Only wall clocks span the time without power, and they may be wrong: journal/bugs/K33.md.
TEST_F(Pins, ClaimNoStalenessThatIsTooLowAfterARebootOfAll) {
  pin_on(3);
  for (const NodeId node : {0, 1, 2}) cluster().stop(node, true);
  world().run_for(10min);
  for (const NodeId node : {0, 1, 2}) {
    cluster().machine(node).conditions().wall_skew_seconds = -600;
    cluster().start(node);
  }
  await_up();
  const auto error = cluster().ask(0, [&](node::Node& node) {
    EXPECT_GE(node.versions().view({.version = pinned_})->staleness().seconds, 600);
    EXPECT_LT(node.versions().view({})->staleness().seconds, 10);
  });
  EXPECT_FALSE(error) << error->what();
}

TEST_F(Pins, OutlastTheLossOfEveryDiskInTurn) {
  pin_on(3);
  for (const NodeId node : {0, 1, 2}) {
    cluster().stop(node, true);
    drive(node).wipe();
    cluster().start(node);
    await_up();
  }
  for (const NodeId node : {0, 1, 2}) cluster().stop(node);
  for (const NodeId node : {0, 1, 2}) cluster().start(node);
  await_up();
  expect_readable(0);
}

TEST_F(Pins, AreWrittenAgainWhenHoldersReturnWithOtherDamage) {
  pin_on(3);
  const auto copy = [&] { return state().kept.versions.at(pinned_).front().receipt.id; };
  const fragments::ObjectId before = copy();
  for (const NodeId id : {1, 2}) {
    cluster().stop(id);
    cluster().start(id);
    await_up();
    cluster().ask(id, [&](node::Node& node) {
      const ledger::State& known = node.ledger().state();
      node.ledger().propose(
          ledger::Audit{id, known.roster.find(id)->boot, {known.catalog.receipts().front().id}});
    });
    await_up();
  }
  EXPECT_NE(copy(), before);
}

TEST_F(Pins, TheLatestVersionKeepsNoCopyOnceItsLastPinHasEnded) {
  found(3);
  world().run_for(30s);
  const auto logs = [&] {
    return std::ranges::count_if(drive(1).save(),
                                 [](const auto& file) { return file.first.starts_with("log-"); });
  };
  const auto before = logs();
  cluster().ask(0, [](node::Node& node) {
    const ledger::State& known = node.ledger().state();
    for (const std::string name : {"a", "a", "b"}) node.versions().pin(1h, name);
    ASSERT_EQ(known.versions.retained.at(known.latest_version()).pins, 2);
    node.versions().unpin("a");
    EXPECT_TRUE(known.kept.versions.contains(known.latest_version()));
    node.versions().unpin("b");
    EXPECT_TRUE(known.kept.versions.empty());
  });
  world().run_for(3s);
  EXPECT_LE(logs(), before);
}

TEST_F(Pins, OutlastRemovalsAndThenAFailure) {
  pin_on(5);
  for (const NodeId node : {4, 3}) {
    ASSERT_FALSE(
        cluster().ask(0, [&](node::Node& service) { service.cluster().remove_node(node); }));
    ASSERT_TRUE(world().run_until([&] { return state().roster.find(node) == nullptr; }, 2min));
    cluster().retire(node);
  }
  cluster().stop(2);
  demand_progress(cluster(), clients(), {0, 1});
  expect_readable(0);
  cluster().start(2);
}

TEST_F(Pins, ANodeThatIsLeavingIsNotReady) {
  pin_on(4);
  cluster().ask(3, [](node::Node& node) {
    EXPECT_TRUE(node.cluster().is_ready());
    node.cluster().remove_node(3);
    EXPECT_FALSE(node.cluster().is_ready());
  });
  ASSERT_TRUE(world().run_until([&] { return state().roster.find(3) == nullptr; }, 2min));
  cluster().retire(3);
}

TEST_F(Pins, ANodeThatIsCutOffCountsNoBatchesAndIsNotReady) {
  pin_on(3);
  const NodeId cut = (cluster().leader().value() + 1) % 3;
  for (const NodeId node : all_but({cut})) cluster().machine(node).pause();
  world().run_for(5s);
  cluster().ask(cut, [](node::Node& node) {
    EXPECT_FALSE(node.cluster().is_ready());
    const serve::Query query{.allow_stale = true, .try_to_confirm = 500ms};
    EXPECT_EQ(node.versions().view(query)->staleness().batches_behind, std::nullopt);
  });
  for (const NodeId node : all_but({cut})) cluster().machine(node).resume();
  await_up();
}

}  // namespace
}  // namespace tidecp::simulation

// Shares that follow the speeds of the machines.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Weights : public Scenario {
 protected:
  void load(uint64_t memory_limit_bytes = 0) {
    Plan plan = calm_plan(5);
    plan.options.memory_limit_bytes = memory_limit_bytes;
    plan.options.engine.first_tiles_per_node = 32;
    found(plan);
    put(100'000);
    ASSERT_TRUE(await_shares({1, 1, 1, 1, 1}));
  }

  void put(uint64_t count) {
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t i = 0; i < count; ++i) {
      entries.append({Key{0, i % 5000}, Key{0, i / 5000}, Key{0, 80}, {0, 499'010ULL * 3600}}, 1);
    }
    const uint64_t seq = batches_++;
    ASSERT_FALSE(
        cluster().ask(0, [&](node::Node& node) { node.batches().put("p", seq, entries); }));
    ASSERT_TRUE(
        world().run_until([&] { return state().backlog.pending_entries == 0; }, 1min, 10ms));
  }

  void weigh(const partition::Weights& weights) {
    ASSERT_FALSE(cluster().ask(
        0, [&](node::Node& node) { node.ledger().propose(ledger::Reweigh{weights}); }));
  }

  bool await_shares(const std::vector<double>& shares) {
    for (const Time end = world().now() + 2min; world().now() < end; world().run_for(1s)) {
      std::vector<double> held(shares.size());
      cluster().ask(0, [&](node::Node& node) {
        for (const serve::NodeStatus& it : node.cluster().status().nodes) {
          held[it.id] = it.metrics.nonzeros / 100'000.0 * shares.size();
        }
      });
      const auto is_near = [](double has, double due) {
        return has < due + 0.1 && has > due - 0.25;
      };
      if (std::ranges::equal(held, shares, is_near)) return true;
    }
    return false;
  }

  void TearDown() override {}  // The clients' record lacks these batches.

  uint64_t batches_ = 0;
};

TEST_F(Weights, FollowASlowMachineAndItsRecovery) {
  found(3);
  const ledger::AttemptNumber attempt = state().work.attempt;
  const auto set_work = [&](NodeId node, Duration work) {
    cluster().machine(node).conditions().timed_work = work;
  };
  const auto feed_until = [&](absl::FunctionRef<bool(const partition::Weights&)> holds) {
    for (int round = 0; round < 500 && !holds(state().weights.current); ++round) put(30);
    return holds(state().weights.current);
  };
  for (NodeId node = 0; node < 3; ++node) set_work(node, 10ms);
  EXPECT_FALSE(feed_until([](const auto& weights) { return !weights.percent.empty(); }));
  for (const NodeId slow : {0, 2}) {
    set_work(slow, 25ms);
    EXPECT_TRUE(feed_until([&](const auto& weights) { return weights.of(slow) < 0.7; })) << slow;
    set_work(slow, 10ms);
    EXPECT_TRUE(feed_until([](const auto& weights) { return weights.percent.empty(); })) << slow;
  }
  EXPECT_EQ(state().work.attempt, attempt);
}

TEST_F(Weights, ANodeWithASmallShareTakesBatchesAsLargeAsTheOthersDo) {
  ASSERT_NO_FATAL_FAILURE(load(60'000'000));
  weigh({{{0, 25}}});
  ASSERT_TRUE(await_shares({0.29, 1.18, 1.18, 1.18, 1.18}));
  world().run_for(10s);
  put(130'000);
}

TEST_F(Weights, AreFollowedThroughALossAndARestartOfAll) {
  ASSERT_NO_FATAL_FAILURE(load());
  const uint64_t digest = state().latest()->figures.cell_digest;
  const ledger::AttemptNumber attempt = state().work.attempt;
  weigh({{{0, 25}, {1, 150}, {2, 125}}});
  ASSERT_TRUE(await_shares({0.25, 1.5, 1.25, 1, 1}));
  EXPECT_EQ(state().work.attempt, attempt);

  cluster().stop(1);
  ASSERT_TRUE(await_shares({0.25 / 0.7, 0, 1.25 / 0.7, 1 / 0.7, 1 / 0.7}));
  cluster().start(1);
  ASSERT_TRUE(await_shares({0.25, 1.5, 1.25, 1, 1}));

  world().run_for(1min);
  const partition::Placement before = *state().latest()->placement;
  for (NodeId node = 0; node < 5; ++node) cluster().stop(node);
  for (NodeId node = 0; node < 5; ++node) cluster().start(node);
  world().run_for(1min);
  ASSERT_EQ(state().latest()->attempt, state().work.attempt);
  EXPECT_EQ(*state().latest()->placement, before);

  weigh({});
  ASSERT_TRUE(await_shares({1, 1, 1, 1, 1}));
  EXPECT_EQ(state().latest()->figures.cell_digest, digest);
}

}  // namespace
}  // namespace tidecp::simulation

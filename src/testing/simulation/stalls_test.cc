// What batches are told while the next version is far off.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Stalls : public Scenario {
 protected:
  void close_the_gate(uint64_t round_entries = engine::Options().round_entries) {
    Plan plan = calm_plan(3);
    plan.options.engine.round_entries = round_entries;
    found(plan);
    world().run_for(10s);
    for (const NodeId node : cluster().members())
      cluster().machine(node).conditions().background_delay = 30s;
    ASSERT_FALSE(put(0, 2000));
  }

  void begin_the_first_refresh() {
    trial_.emplace(calm_plan(3), false);
    ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 60s, 10ms));
    for (const NodeId node : cluster().members())
      cluster().machine(node).conditions().background_delay = 30s;
    ASSERT_FALSE(put(0, 2000));
    world().run_for(2s);
    ASSERT_EQ(state().latest_version(), 0);
  }

  void slow_down_the_only_holder(double slowness) {
    found(3);
    cluster().stop(2);
    for (uint64_t seq = 0; seq < 20; ++seq) {
      ASSERT_TRUE(world().run_until([&] { return !put(seq, 64); }, 120s));
    }
    cluster().stop(1);
    drive(1).restore({});
    cluster().machine(0).set_slowness(slowness);
    for (const NodeId node : {1, 2}) cluster().start(node);
  }

  void await_a_refresh_on_two_workers(double slowness_of_root, double slowness_of_other) {
    found(3);
    cluster().stop(2);
    ASSERT_TRUE(world().run_until([&] { return state().latest()->workers->size() == 2; }, 60s));
    const Version before = state().latest_version();
    ASSERT_FALSE(put(0, 2000));
    const Time began = world().now();
    cluster().machine(0).set_slowness(slowness_of_root);
    cluster().machine(1).set_slowness(slowness_of_other);
    ASSERT_TRUE(world().run_until([&] { return state().latest_version() > before; }, 1h));
    ASSERT_GT(world().now() - began, 30s);
  }

  std::optional<Error> put(uint64_t seq, uint64_t count, double flows = 1) {
    tensor::Entries entries(flows::kFlowModes);
    for (uint64_t i = 0; i < count; ++i) {
      const auto label = [&](uint64_t mode) { return Key{0, mix(mix(seq) + 3 * i + mode) % 40}; };
      entries.append({label(0), label(1), label(2), {0, 499'010ULL * 3600}}, flows);
    }
    const Time began = world().now();
    auto error = cluster().ask(1, [&](node::Node& node) { node.batches().put("p", seq, entries); });
    took_ = world().now() - began;
    return error;
  }

  bool is_admitted(uint64_t seq) { return ledger::Producers(state()).has({"p", seq}); }

  void TearDown() override {}  // The clients' record lacks these batches.

  Duration took_{};  // By the last batch.
};

TEST_F(Stalls, ASmallBatchJoinsTheVersionThatWaitsForARefresh) {
  close_the_gate();
  const Version before = state().latest_version();
  EXPECT_FALSE(put(1, 10));
  EXPECT_LT(took_, 2s);
  EXPECT_EQ(state().latest_version(), before);
}

TEST_F(Stalls, ALargeBatchIsRefusedForCertainAndSmallOnesStillPass) {
  close_the_gate(/*round_entries=*/1500);  // Such a batch is over four full admissions.
  for (const uint64_t seq : {1, 2}) {      // The first has been stored by then.
    const std::optional<Error> error = put(seq, 20'000);
    ASSERT_TRUE(error);
    EXPECT_EQ(error->code(), Code::kBusy);
    EXPECT_STREQ(error->what(), "the next version waits for a long refresh");
    EXPECT_LT(took_, 6s);
  }
  EXPECT_FALSE(put(3, 10));
  cluster().stop(cluster().leader() == 1 ? 2 : cluster().leader().value());
  ASSERT_TRUE(world().run_until([&] { return state().backlog.pending_entries == 0; }, 1h));
  world().run_for(10s);
  EXPECT_FALSE(is_admitted(1) || is_admitted(2));
  EXPECT_FALSE(put(1, 20'000));
}

TEST_F(Stalls, AVersionComesThoughEveryBatchClosesTheGate) {
  close_the_gate();
  const Version before = state().latest_version();
  const Time deadline = world().now() + 1h;
  for (uint64_t seq = 1; state().latest_version() == before; ++seq, world().run_for(5s)) {
    ASSERT_LT(world().now(), deadline);
    const std::optional<Error> error = put(seq, 10, 1e9);
    EXPECT_TRUE(!error || error->code() == Code::kBusy) << error->what();
  }
}

TEST_F(Stalls, ALargeBatchIsTakenWhileTheQueueHasRoom) {
  close_the_gate();
  EXPECT_FALSE(put(1, 20'000));
}

// journal/bugs/sustainable_feed_gets_429.md
TEST_F(Stalls, ALargeBatchIsTakenBesideASecondRefresh) {
  close_the_gate();
  ASSERT_FALSE(put(1, 20'000));
  world().run_for(35s);
  EXPECT_FALSE(put(2, 20'000));
}

TEST_F(Stalls, ALargeBatchIsTakenBesideANewClustersFirstRefresh) {
  ASSERT_NO_FATAL_FAILURE(begin_the_first_refresh());
  const std::optional<Error> error = put(1, 20'000);
  EXPECT_FALSE(error) << error->what();
}

TEST_F(Stalls, ALoadLeavesANewClustersFirstVersionToOneRefresh) {
  ASSERT_NO_FATAL_FAILURE(begin_the_first_refresh());
  int ended = 0;
  for (uint64_t seq = 1; seq <= 8; ++seq) {
    world().spawn([&, seq] {
      put(seq, 20'000);
      ++ended;
    });
  }
  EXPECT_TRUE(world().run_until([&] { return ended == 8 && state().latest_version() == 1; }, 40s));
}

// journal/bugs/ack_waits_for_refresh.md
TEST_F(Stalls, ANearlyFullClusterAcknowledgesBesideARefreshAndMakesNoRound) {
  Plan plan = calm_plan(3);
  plan.options.memory_limit_bytes = 1 << 30;
  plan.options.memory.cell_copies = 60'000;
  found(plan);
  const ledger::Sizing& sizing = state().work.sizing;
  uint64_t seq = 0;
  for (; sizing.tensor_bytes <= 0.72 * sizing.planned_bytes; world().run_for(10s))
    ASSERT_FALSE(put(seq++, 100));
  for (const NodeId node : cluster().members())
    cluster().machine(node).conditions().background_delay = 30s;
  ASSERT_FALSE(put(seq++, 100, 1e9));
  world().run_for(1s);
  const Version before = state().latest_version();
  const uint64_t rounds = cluster().marks()["version takes entries"];
  EXPECT_FALSE(put(seq, 10));
  EXPECT_LT(took_, 2s);
  world().run_for(5s);
  EXPECT_EQ(state().latest_version(), before);
  EXPECT_EQ(cluster().marks()["version takes entries"], rounds);
  EXPECT_TRUE(world().run_until([&] { return state().backlog.pending_entries == 0; }, 5min));
  EXPECT_GT(cluster().marks()["version takes entries"], rounds);
}

TEST_F(Stalls, ASlowNodeLosesItsWorkThoughItAloneHoldsABatch) {
  slow_down_the_only_holder(1000);
  cluster().machine(0).conditions().background_delay = 1h;
  ASSERT_TRUE(world().run_until([&] { return !put(20, 2000, 1000); }, 5min));
  EXPECT_TRUE(world().run_until(
      [&] {
        return is_admitted(20) && state().backlog.pending_entries == 0 &&
               !state().catalog.needs_repair;
      },
      5min));
}

TEST_F(Stalls, OfTwoWorkersThatAreStarvedAlikeNeitherIsCalledSlow) {
  ASSERT_NO_FATAL_FAILURE(await_a_refresh_on_two_workers(4000, 4000));
  EXPECT_TRUE(state().weights.current.percent.empty());
  EXPECT_EQ(cluster().marks()["node keeps all others waiting, so it gets no tiles for s"], 0);
}

TEST_F(Stalls, AWorkerThatIsFarSlowerThanItsOnlyPeerTheRootIsCalledSlow) {
  ASSERT_NO_FATAL_FAILURE(await_a_refresh_on_two_workers(200, 4000));
  EXPECT_GT(cluster().marks()["node keeps all others waiting, so it gets no tiles for s"], 0);
}

// journal/slow-nodes.md, "Held up, and not merely waiting"
TEST_F(Stalls, ALongRefreshKeepsANodeThatAnswersLate) {
  found(5);
  ASSERT_FALSE(put(0, 10));
  world().run_for(10s);
  const ledger::AttemptNumber attempt = state().work.attempt;
  const Version before = state().latest_version();
  for (NodeId node = 0; node < 5; ++node) cluster().machine(node).conditions().compute = 300ms;
  world().fabric().delay((cluster().leader().value() + 1) % 5, 250ms);
  ASSERT_FALSE(put(1, 2000));
  const Time began = world().now();
  ASSERT_TRUE(world().run_until([&] { return state().latest_version() > before; }, 1h));
  ASSERT_GT(world().now() - began, 30s);
  EXPECT_EQ(state().work.attempt, attempt);
}

TEST_F(Stalls, NoneOfManyWorkersThatAreStarvedAlikeIsLeftOut) {
  for (const NodeId nodes : {2, 3, 5, 9}) {
    for (const Duration step : {100ms, 400ms, 1600ms}) {
      found(nodes);
      const ledger::AttemptNumber attempt = state().work.attempt;
      const Version before = state().latest_version();
      ASSERT_FALSE(put(0, 2000));
      for (NodeId node = 0; node < nodes; ++node)
        cluster().machine(node).conditions().compute = step;
      EXPECT_TRUE(world().run_until([&] { return state().latest_version() > before; }, 1h));
      EXPECT_EQ(state().work.attempt, attempt) << nodes << " nodes, " << to_seconds(step) << " s";
    }
  }
}

// journal/bugs/barred_holder_stops_versions.md
TEST_F(Stalls, ASlowNodeThatAloneHoldsABatchCausesNoRefusal) {
  slow_down_the_only_holder(1000);
  EXPECT_FALSE(world().run_until([&] { return !state().backlog.refusing.empty(); }, 10min))
      << state().backlog.refusing;
  EXPECT_FALSE(state().catalog.needs_repair);
}

}  // namespace
}  // namespace tidecp::simulation

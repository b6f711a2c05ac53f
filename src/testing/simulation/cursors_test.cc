#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class Cursors : public Scenario {
 protected:
  void found_with_retention() {
    Plan plan = calm_plan(3);
    plan.collectors = 3;
    plan.options.retain_seconds = uint64_t{2} * 3600;
    plan.options.control.least_log_bytes = 1 << 13;
    found(plan);
  }
};

TEST_F(Cursors, LogsThatExpireAndGrowAgainCountOnceWhileNodesCrash) {
  found_with_retention();
  clients().start();
  for (NodeId turn = 0; turn < 12; ++turn) {
    world().run_for(17s);
    cluster().stop(turn % 3);
    world().run_for(3s);
    cluster().start(turn % 3);
  }
  EXPECT_TRUE(cluster().marks().contains("a collector lost a race"));
  EXPECT_TRUE(cluster().marks().contains("a log was sent again after it was forgotten"));
}

// Ingest moves several cursors in a row with no rows, and waits for each.
TEST_F(Cursors, BatchesWithNoRowsWaitForNoRound) {
  found(1);
  world().run_for(10s);
  for (int turn = 0; turn < 4; ++turn) {
    world().run_for(1s);
    const Time began = cluster().now();
    for (int batch = 0; batch < 2; ++batch)
      clients().put(0, clients().new_batch("empty", tensor::Entries(4)));
    EXPECT_LT(cluster().now() - began, 500ms);
  }
}

// A million producers take too long, so this node's book is filled by hand.
TEST_F(Cursors, AClusterThatIsFullOfPlainProducersTakesThem) {
  found(1);
  auto& book = const_cast<ledger::State&>(state()).batches;
  const uint64_t missing = ledger::kPolicy.most_ranges - book.ranges;
  book.ranges += missing;
  book.count += missing;
  const auto error =
      cluster().ask(0, [](node::Node& node) { node.batches().put("new", 0, tensor::Entries(4)); });
  EXPECT_EQ(error.value().code(), Code::kInvalid);

  clients().collect_once();
  EXPECT_EQ(state().cursors.cursors.size(), 1);
  book.ranges -= missing;
}

// Few random trials have retention, and last until a log has been forgotten.
TEST(RandomCursors, LogsCountOnceThroughLongRunsOfFaults) {
  int forgetful_seeds = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan(seed);
    plan.nodes = 1 + seed % 4;
    plan.collectors = 2;
    plan.options.retain_seconds = uint64_t{2} * 3600;
    Trial trial{plan};
    trial.clients.start();
    while (trial.cluster.now() < Time(4min)) trial.nemesis.step();
    trial.conclude();
    forgetful_seeds +=
        trial.cluster.marks().contains("a log was sent again after it was forgotten");
  }
  EXPECT_GT(forgetful_seeds, 0);
}

}  // namespace
}  // namespace tidecp::simulation

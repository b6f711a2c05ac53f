// Planned changes in a cluster whose every round closes the gate for a moment.

#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

class BusyGate : public Scenario {};

TEST_F(BusyGate, HoldsUpNeitherANodeThatStopsNorItsReturn) {
  Plan plan = calm_plan(3);
  plan.options.freshness = 50ms;
  trial_.emplace(plan, false);
  ASSERT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 60s, 10ms));
  for (const NodeId node : cluster().members()) cluster().machine(node).conditions().compute = 1ms;
  uint64_t sent = 0;
  bool feeds = true;
  int feeding = 0;
  for (; feeding < 4; ++feeding) {
    world().spawn([&] {
      while (feeds) {
        const uint64_t seq = sent++;
        tensor::Entries entries(flows::kFlowModes);
        for (uint64_t i = 0; i < 10; ++i)
          entries.append({{0, seq}, {0, i}, {0, seq}, {}}, 1 + seq * seq * seq);
        cluster().ask(0, [&](node::Node& node) { node.batches().put("p", seq, entries); });
        world().run_for(1ms);
      }
      --feeding;
    });
  }
  for (int turn = 0; turn < 4; ++turn) {
    world().run_for(3s);
    cluster().terminate(2);
    EXPECT_TRUE(world().run_until([&] { return !cluster().machine(2).up(); }, 4s, 10ms));
    cluster().stop(2);
    world().run_for(3s);
    cluster().start(2);
    EXPECT_TRUE(world().run_until([&] { return state().work.workers->size() == 3; }, 4s, 10ms));
  }
  feeds = false;
  ASSERT_TRUE(world().run_until([&] { return feeding == 0; }, 60s, 10ms));
  trial_.reset();  // The clients' record lacks those batches.
}

}  // namespace
}  // namespace tidecp::simulation

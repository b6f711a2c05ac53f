#include "testing/simulation/scenario_test.h"

namespace tidecp::simulation {
namespace {

using Ledger = Scenario;

// Forgetting takes over a million batches, so this node's book is made to forget by hand.
TEST_F(Ledger, AnIdWhoseContentIsForgottenIsNeverAcknowledged) {
  found(1);
  const ledger::BatchId id = clients().new_batch("p");
  ASSERT_FALSE(clients().put(0, id, 0).error);
  demand_convergence(cluster(), clients());

  auto& pages = const_cast<ledger::State&>(state()).batches.producers.at("p").pages;
  const auto remembered = std::exchange(pages, {});
  for (const tensor::Entries& entries :
       {clients().history().batches.at(id).contents[0], tensor::Entries(4)}) {
    const auto error =
        cluster().ask(0, [&](node::Node& node) { node.batches().put("p", id.seq, entries); });
    ASSERT_TRUE(error);
    EXPECT_EQ(error->code(), Code::kGone);
  }
  pages = remembered;
}

TEST_F(Ledger, ASnapshotThatOutgrowsAMessageGoesInPieces) {
  Plan plan = calm_plan(3);
  plan.options.topology.most_whole_bytes = 200;
  plan.options.control.least_log_bytes = 1 << 10;
  found(plan);
  clients().start();
  cluster().stop(2);
  world().run_for(30s);
  drive(2).wipe();
  cluster().start(2);
  demand_progress(cluster(), clients(), all_but({}));
}

}  // namespace
}  // namespace tidecp::simulation

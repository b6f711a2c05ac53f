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

  auto& pages = const_cast<ledger::State&>(state()).book.producers.at("p").pages;
  const auto remembered = std::exchange(pages, {});
  for (const tensor::Entries& entries :
       {clients().history().batches.at(id).contents[0], tensor::Entries(4)}) {
    const auto error = cluster().ask(0, [&](node::Node& node) { node.put("p", id.seq, entries); });
    ASSERT_TRUE(error);
    EXPECT_EQ(error->code(), Code::kGone);
  }
  pages = remembered;
}

}  // namespace
}  // namespace tidecp::simulation

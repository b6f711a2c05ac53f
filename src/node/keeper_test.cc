#include "node/keeper.h"

#include <gtest/gtest.h>

namespace tidecp::node {
namespace {

TEST(Keeper, ANodeThatIsTooSmallForTilesLeavesAPinToTheOwners) {
  ledger::State state;
  uint64_t index = 0;
  const auto apply = [&](const ledger::Record& record) { state.apply(++index, record); };
  const std::vector<NodeId> all = {0, 1, 2};
  state.set_members(std::vector<consensus::Member>{{0, "a"}, {1, "b"}, {2, "c"}});
  apply(ledger::Found{});
  for (const NodeId node : all) apply(ledger::Boot{node, 100 + node});
  apply(ledger::Attempt{all});
  const auto edits =
      partition::Placement().edits_to(partition::Placement::even(std::span(all).first(2), 2));
  apply(ledger::Advance{{{state.work.attempt, state.next_version(), 0, edits}}});
  EXPECT_EQ(stand_in_writer(state, 2, 1), 2);

  apply(ledger::SparingAttempt{{all}, {2}});
  EXPECT_EQ(stand_in_writer(state, 0, 1), 0);
  EXPECT_EQ(stand_in_writer(state, 2, 1), 1);
  apply(ledger::Attempt{});
  EXPECT_EQ(stand_in_writer(state, 2, 2), 0);
}

}  // namespace
}  // namespace tidecp::node

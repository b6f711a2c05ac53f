#include "intake/failover.h"

#include <gtest/gtest.h>

namespace tidecp::intake {
namespace {

// For a node with so many of the tensor's 900 cells.
double failover(NodeId nodes, uint64_t cells, const fragments::NodeSet& spared = {}) {
  std::vector<consensus::Member> members(nodes);
  for (NodeId node = 0; node < nodes; ++node) members[node] = {node, "a"};
  ledger::State state;
  state.set_members(members);
  state.work.spared = spared;
  state.versions.retained[1].published = Shared(ledger::Published{.figures = {.nonzeros = 900}});
  MemorySample sample{.cells = cells};
  note_failover(state, sample);
  return sample.failover;
}

TEST(Failover, RoomIsKeptForALargestMinority) {
  EXPECT_DOUBLE_EQ(failover(2, 450), 1);
  EXPECT_DOUBLE_EQ(failover(3, 300), 1.5);
  EXPECT_DOUBLE_EQ(failover(9, 100), 1.8);
}

TEST(Failover, WhatANodeHasTakenOverIsNotReservedAgain) {
  EXPECT_DOUBLE_EQ(failover(9, 150), 1.2);
  EXPECT_DOUBLE_EQ(failover(9, 180), 1);
}

TEST(Failover, ASparedNodeIsNoHeir) {
  EXPECT_DOUBLE_EQ(failover(3, 450, {2}), 2);
  EXPECT_DOUBLE_EQ(failover(3, 900, {1, 2}), 1);
}

}  // namespace
}  // namespace tidecp::intake

#include "engine/checkpoint_schedule.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

// 1,000 nonzeros in checkpoints of 7 coded bytes each, and stripes of 10 entries at 36 each. The
// last is not published yet.
ledger::State loaded(NodeId nodes, int stripes) {
  ledger::State state;
  std::vector<NodeId> workers;
  for (NodeId node = 0; node < nodes; ++node) {
    workers.push_back(node);
    state.roster.members[node].voter = true;
  }
  state.workers = Shared(workers);
  const auto coded = [&](uint64_t bytes) {
    return fragments::Receipt{.k = nodes, .bytes = bytes, .holders = fragments::NodeSet(workers)};
  };
  state.catalog.add({.receipts = {coded(7'000)}}, false);
  while (stripes-- > 0) state.catalog.append({.receipt = coded(360), .entries = 10});
  state.versions[1].published = Shared(ledger::Published{.figures = {.nonzeros = 1000}});
  state.pending_entries = 10;
  return state;
}

TEST(CheckpointSchedule, ABacklogYieldsBeforeTheDisksHoldSixteenBytesANonzero) {
  EXPECT_FALSE(log_outruns_checkpoints(loaded(9, 15), 10));
  EXPECT_TRUE(log_outruns_checkpoints(loaded(9, 20), 10));
}

TEST(CheckpointSchedule, AStreamASmallClusterAndARepairNeverYield) {
  EXPECT_FALSE(log_outruns_checkpoints(loaded(9, 100), 50));
  EXPECT_FALSE(log_outruns_checkpoints(loaded(3, 100), 10));
  ledger::State damaged = loaded(9, 100);
  damaged.needs_repair = true;
  EXPECT_FALSE(log_outruns_checkpoints(damaged, 10));
}

}  // namespace
}  // namespace tidecp::engine

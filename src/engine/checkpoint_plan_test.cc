#include "engine/checkpoint_plan.h"

#include <gtest/gtest.h>

namespace tidecp::engine {
namespace {

using partition::Placement;

constexpr std::array<NodeId, 3> kNodes{0, 1, 2};

// Records the checkpoints as if each tile took a byte. Returns the most bytes held at once.
uint64_t record(std::vector<ledger::Checkpoint> parts, ledger::Catalog& catalog) {
  uint64_t most = 0;
  for (ledger::Checkpoint& part : parts) {
    const uint64_t bytes =
        std::ranges::count(part.tiles, true, &ledger::Checkpoint::Tile::has_cells);
    part.receipts = {{.bytes = bytes}};
    most = std::max(most, catalog.checkpoint_bytes() + bytes);
    catalog.add(part, false);
  }
  return most;
}

TEST(CheckpointPlan, OwnersWriteAlikeAndOnePartHasTheModel) {
  const Placement placement = Placement::even(kNodes, 8);
  ledger::Catalog catalog;
  record(plan_checkpoints(catalog, placement, 6), catalog);
  EXPECT_EQ(catalog.checkpoints.size(), 1) << "nothing is known of the size at first";

  const auto parts = plan_checkpoints(catalog, placement, 6);
  ASSERT_EQ(parts.size(), 4);
  EXPECT_EQ(std::ranges::count(parts, true, &ledger::Checkpoint::has_model), 1);
  for (const ledger::Checkpoint& part : parts) {
    std::array<int, 3> written{};
    for (const auto& tile : part.tiles) written[tile.writer] += tile.has_cells ? 1 : 0;
    EXPECT_EQ(written, (std::array{2, 2, 2}));
    EXPECT_EQ(part.tiles.size(), part.has_model ? 24 : 6);
  }
}

TEST(CheckpointPlan, TheDisksHoldLittleMoreThanOneCopyThoughTheTilesChange) {
  ledger::Catalog catalog;
  for (size_t each = 100; each < 200; each += 5) {
    const Placement placement = Placement::even(kNodes, each);
    const uint64_t most = record(plan_checkpoints(catalog, placement, 1), catalog);
    EXPECT_EQ(catalog.checkpoint_bytes(), placement.size());
    if (each > 105) EXPECT_LE(most, 1.25 * placement.size());
  }
}

// 1,000 nonzeros in checkpoints of 12 coded bytes each, and stripes of 10 entries at 36 each. The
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
  state.catalog.add({.receipts = {coded(12'000)}}, false);
  while (stripes-- > 0) state.catalog.append({.receipt = coded(360), .entries = 10});
  state.versions[1].published = Shared(ledger::Published{.figures = {.nonzeros = 1000}});
  state.pending_entries = 10;
  return state;
}

TEST(CheckpointPlan, ABacklogYieldsBeforeTheDisksHoldThirtyBytesANonzero) {
  EXPECT_FALSE(log_outruns_checkpoints(loaded(9, 30), 10));
  EXPECT_TRUE(log_outruns_checkpoints(loaded(9, 40), 10));
}

TEST(CheckpointPlan, AStreamASmallClusterAndARepairNeverYield) {
  EXPECT_FALSE(log_outruns_checkpoints(loaded(9, 100), 50));
  EXPECT_FALSE(log_outruns_checkpoints(loaded(3, 100), 10));
  ledger::State damaged = loaded(9, 100);
  damaged.needs_repair = true;
  EXPECT_FALSE(log_outruns_checkpoints(damaged, 10));
}

}  // namespace
}  // namespace tidecp::engine

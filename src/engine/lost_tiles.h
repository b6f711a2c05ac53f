#pragma once

// Who takes over the tiles that are lost.

#include "engine/attempt/site.h"
#include "engine/balance/rebalance.h"

namespace tidecp::engine {

// The cells that one member has of a version.
struct HeldTiles {
  std::optional<TileLoads> own;  // Of the tiles that it had then, if it still has them.
  std::vector<Range> restored;   // These two are as in Rebuilt.
  std::vector<Range> replayed;
  bool keeps_restored = false;  // No worker has joined since, which would have to take its part.
};

struct RecoveryPlan {
  fragments::NodeSet survivors;
  partition::Edits edits;
  std::vector<Range> replayed;  // The lost tiles that their new owners have rebuilt already.
};

// Collective.
RecoveryPlan plan_recovery(const Attempt& attempt, Team& team, const partition::Placement& before,
                           const HeldTiles& held);

// Gives the tiles of all but the `survivors` to the workers, which ascend. Those that are `claimed`
// go to that node.
partition::Edits deal_lost(const partition::Placement& before,
                           const std::map<NodeId, TileLoads>& survivors,
                           std::span<const NodeId> workers, partition::Strategy strategy,
                           const std::map<size_t, NodeId>& claimed = {},
                           const partition::Weights& weights = {});

}  // namespace tidecp::engine

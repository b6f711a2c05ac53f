#pragma once

// A tile's *home* is the node that wrote most of its sealed cells, and so has them on its disk. A
// node that returns takes its own tiles back before any others.

#include "cluster/ledger/catalog.h"
#include "partition/planner.h"

namespace tidecp::engine {

// For each tile. A tile with no sealed cells has none.
std::vector<std::optional<NodeId>> homes_of(const partition::Placement& placement,
                                            std::span<const ledger::Saved> checkpoints);

struct Homecoming {
  std::vector<NodeId> returning;  // They ascend.
  uint64_t move_cells = 0;        // The most that one should receive, unless that is one tile.
  double mean_cells = 0;          // One that has so many takes no more.
  partition::Weights weights;     // They scale that mean.
};

// One step of moves to the tiles' homes. There are none once the returning nodes have all that they
// should.
partition::Edits bring_home(const partition::Placement& placement,
                            std::span<const partition::TileLoad> loads,
                            std::span<const std::optional<NodeId>> homes, const Homecoming& aim);

}  // namespace tidecp::engine

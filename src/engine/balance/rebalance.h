#pragma once

#include <map>

#include "engine/attempt/share.h"
#include "engine/attempt/site.h"
#include "engine/attempt/tasks.h"

namespace tidecp::engine {

using TileLoads = std::vector<partition::TileLoad>;

TileLoads tile_loads(const tensor::CellStore& store);
partition::Load total_load(const TileLoads& loads);

// One load for each tile of `placement`. Tiles of owners that are not listed get none.
TileLoads in_tile_order(const partition::Placement& placement,
                        const std::map<NodeId, TileLoads>& by_owner);

// Collective. Makes the edits of partition::spread(), which move cells but no rows. Returns the
// bytes sent.
uint64_t spread(Team& team, const partition::Edits& edits, Share& share);

// What the root wants of one rebalance.
struct Aim {
  std::vector<NodeId> hosts;  // The nodes that should own tiles.
  uint64_t move_cells = 0;    // The most that one should send or receive, unless that is one tile.
};

struct Rebalanced {
  Share share;
  bool changed = false;
  uint64_t sent_bytes = 0;
};

// Collective. One bounded step towards balance: it splits the tiles that are over `limits`, and
// moves some, but leaves their rows to HandOver. Only the root's `aim` matters.
Rebalanced rebalance(Team& team, const Options& options, const partition::Limits& limits,
                     const Aim& aim, Pipeline pipeline, Share share);

}  // namespace tidecp::engine

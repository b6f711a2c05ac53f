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
  bool is_lending = false;    // A node stops, and will probably take its tiles back.
  std::vector<NodeId> returning;  // The hosts that first take the tiles whose files they wrote,
  std::vector<ledger::Saved> checkpoints;  // as these say.
  partition::Weights weights;
};

struct Rebalanced {
  Share share;
  bool changed = false;
  uint64_t sent_bytes = 0;
  bool brought_home = false;  // Only the root knows whether the moves were such.
};

// Collective. One bounded step towards balance: it splits the tiles that are over `limits`, and
// moves some, but leaves their rows to HandOver. Only the root's `aim` matters. Given `files`, most
// sealed cells are not sent, and the new owners read them from the same files.
Rebalanced rebalance(Team& team, const Options& options, const partition::Limits& limits,
                     const Aim& aim, Pipeline pipeline, const SavedFiles* files, Share share);

}  // namespace tidecp::engine

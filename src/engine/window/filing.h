#pragma once

#include "engine/attempt/share.h"
#include "engine/attempt/site.h"

namespace tidecp::engine {

// Rounds behind a closed gate bend the components, so this is the model from before them.
inline const cp::Model& model_to_keep(const Share& share) {
  return share.model.shown ? *share.model.shown : share.model;
}

// Collective. Adds to the history what it lacks of the share's cells before `end`, with the
// components of their bins. Returns whether the ledger has that, so that the window may move there.
// Where disk is short it adds only the oldest bins, whose leaving makes room for the next.
// The history ends where that window does, unless `stored_end` says that it ends before.
bool file_cells(const Attempt& attempt, Team& team, Share share, uint64_t end,
                std::optional<uint64_t> stored_end);

}  // namespace tidecp::engine

#pragma once

#include <map>

#include "engine/share.h"
#include "engine/site.h"

namespace tidecp::engine {

// The first time label of a window of `bins` bins that ends at the newest bin with real traffic.
// A bin that lies ahead of the wall clock, or has only a few stray cells, never ends the window.
std::optional<Key> choose_window(const std::map<Key, int64_t>& nonzeros_by_time, uint64_t bins,
                                 const flows::Schema& schema, int64_t wall_seconds);

// Collective. Moves the window forward if the data has moved on, and returns whether it did.
bool move_window(const Attempt& attempt, Team& team, uint64_t bins, Share& share);

}  // namespace tidecp::engine

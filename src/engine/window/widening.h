#pragma once

#include "engine/attempt/share.h"

namespace tidecp::engine {

// Collective. Adds the latest version's history to the share, which is that version's: the newest
// bins first, back to `wanted` or as far as every worker's memory and disk allow. Returns the time
// from which the share then has all cells.
// It returns nothing if it should be tried again. The last try stops short of bins that cannot be
// read.
std::optional<uint64_t> take_cells_back(const Attempt& attempt, Team& team, uint64_t wanted,
                                        bool is_last_try, Share& share);

}  // namespace tidecp::engine

#pragma once

#include "tensor/store/tile.h"

namespace tidecp::tensor {

// Makes the merges that are due in these tiles, the most needed first, on all threads. It starts
// none once it has rewritten `budget` pieces, and returns how many it rewrote. See
// CellStore::note_saved() for `saved`.
size_t compact(std::span<Tile* const> tiles, std::span<const Labels> labels, size_t budget,
               Stamp saved = 0);

}  // namespace tidecp::tensor

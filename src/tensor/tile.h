#pragma once

#include "base/key.h"
#include "tensor/cells.h"

namespace tidecp::tensor {

enum class Load : uint8_t { kStored, kArriving };

// The cells of one range of positions. A value, whose copies share their runs.
struct Tile {
  Range range;
  Runs runs;            // Oldest first.
  double arriving = 0;  // Entries applied, each weighing less with every later CellStore::apply.

  int64_t nonzeros() const;
  size_t bytes() const;
};

}  // namespace tidecp::tensor

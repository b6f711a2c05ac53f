#pragma once

// What a save says of the cells that it covers. With it a recovery can check all that it has
// rebuilt before it has read the old bins, and each of those as it is read.

#include <set>

#include "engine/attempt/arrears.h"

namespace tidecp::engine {

// One writer's, as of the save's version.
struct Manifest {
  struct Part {
    tensor::Times times;
    CellTotals totals;
  };

  struct Tile {
    Range range;
    std::vector<Part> parts;
  };

  std::optional<CellTotals> whole;  // Of the tensor. Only the first writer has it.
  std::vector<Tile> tiles;          // Ascending. Only the last objects of a save have them.

  // Lists the store's tiles. Where that is cheap, no part has times on both sides of a start.
  static std::vector<Tile> list(const tensor::CellStore& store, const std::set<Key>& starts);

  // Nothing unless whole tiles and whole parts make up exactly those cells.
  std::optional<CellTotals> totals_of(Range range, tensor::Times times) const;
};

}  // namespace tidecp::engine

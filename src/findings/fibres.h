#pragma once

#include <span>
#include <vector>

#include "flows/schema.h"
#include "tensor/merge.h"
#include "tensor/tile.h"

namespace tidecp::findings {

// The cells that share a source, a destination and a port.
struct Fibre {
  struct Cell {
    tensor::Index bin;
    double flows;
  };

  tensor::Index src = 0;
  tensor::Index dst = 0;
  tensor::Index port = 0;
  std::span<const Cell> cells;  // In no order of time.
};

// Calls visit(fibre) for a tile's fibres in the order of their indexes, from the source `first` on,
// for as long as it returns true.
template <class Visit>
void for_each_fibre(const tensor::Tile& tile, tensor::Index first, Visit visit) {
  const tensor::Runs runs = tile.runs();
  tensor::Merger merger(runs, {first});
  std::vector<Fibre::Cell> cells;
  tensor::Piece piece;
  for (bool more = merger.next(piece); more;) {
    Fibre fibre{piece.cell[flows::kSrc], piece.cell[flows::kDst], piece.cell[flows::kPort]};
    cells.clear();
    do {
      if (piece.after != 0) cells.push_back({piece.cell[flows::kHour], piece.after});
      more = merger.next(piece);
    } while (more && piece.cell[flows::kPort] == fibre.port &&
             piece.cell[flows::kDst] == fibre.dst && piece.cell[flows::kSrc] == fibre.src);
    fibre.cells = cells;
    if (!cells.empty() && !visit(fibre)) return;
  }
}

}  // namespace tidecp::findings

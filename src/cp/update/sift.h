#pragma once

#include <vector>

#include "cp/update/batch.h"
#include "cp/update/settled.h"

namespace tidecp::cp {

// What a round needs at once of a batch's changes: those that are not settled in some mode, and a
// sample of the others, with weights that make it stand for them.
struct Sifted {
  struct Cell {
    std::array<tensor::Index, kMaxModes> index;
    float value;
    uint32_t unsettled;  // A bit for each such mode.
  };

  // Those of the cells, and the changes' other time bins.
  std::vector<tensor::Labels> labels;
  tensor::Buffer<Cell> cells;
  Batch batch;  // This member's part, of all the changes.
};

struct SiftTerms {
  double step;         // The sample has about one cell for so much energy.
  double cell_energy;  // The mean in the tensor, which is the unit of a burst.
  uint64_t seed;
};

// `settled` was fitted to the changes, and if it is null none is settled.
Sifted sift(int modes, const tensor::Cells& changes, const Settled* settled, SiftTerms terms);

}  // namespace tidecp::cp

#pragma once

#include <vector>

#include "cp/update/settled.h"

namespace tidecp::cp {

// What a round needs at once of a batch's changes.
struct Sifted {
  // Those that have a label which is not settled, and a sample of the others, with weights that
  // make it stand for them. It has only the labels that it names.
  tensor::Cells cells;
  std::vector<uint32_t> unsettled;  // For each run, a bit for each such mode before time.

  double urgent = 0;                        // How many have any label that is not settled,
  std::array<double, kMaxModes> by_mode{};  // and how many in each mode.

  // The changes whose label in that mode is not settled. It is any but time.
  tensor::Cells unsettled_in(int mode) const;
};

// `settled` was fitted to the changes. The sample has about one cell for each `step` of energy.
Sifted sift(const tensor::Cells& changes, const Settled& settled, double step, uint64_t seed);

}  // namespace tidecp::cp

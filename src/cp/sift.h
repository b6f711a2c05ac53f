#pragma once

#include "cp/settled.h"

namespace tidecp::cp {

// Changes, by which of their labels are settled. All have the labels of the changes.
struct Sifted {
  tensor::Cells new_sources;  // Those of which only the source is not.
  tensor::Cells others;       // Those with another label that is not.
  tensor::Cells sample;  // Of those whose labels all are, with weights that make it stand for them.
  double squares = 0;    // The squared norm of all those.
  size_t opening = 0;    // How many pieces have a time that is not settled.
};

// `settled` was fitted to the changes. The sample has about two cells for each `step` of energy.
Sifted sift(const tensor::Cells& changes, const Settled& settled, double step, uint64_t seed);

}  // namespace tidecp::cp

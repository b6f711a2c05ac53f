#pragma once

// A look is a refresh that changes no rows. It measures a model on a miniature of all the cells,
// and sends scouts over that, to tell whether a sweep would pay. Both functions are collective, and
// return the same on every member.

#include "cp/search/miniature.h"
#include "cp/search/probe.h"

namespace tidecp::cp {

// <X - M, M>, which is zero for a model whose rows are all least-squares ones. So it has far less
// noise in a sample than <X, M> has.
struct Excess {
  double value = 0;
  double doubt = 0;  // Twice its standard error, and a little for rounding.
};

Excess estimate_excess(const Miniature& miniature, const Model& model);

// Starts the watch afresh from this model, with the best patterns that it leaves out. Returns
// the energy of the best pattern.
double look_for_rivals(Context context, const Miniature& miniature, const Model& model,
                       uint64_t seed, Watch& watch);

}  // namespace tidecp::cp

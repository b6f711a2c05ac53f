#pragma once

// A look is a refresh that changes no rows. It measures a model on a miniature of all the cells,
// and sends scouts over that, to tell whether a sweep would pay. Both functions are collective, and
// return the same on every member.

#include <vector>

#include "cp/miniature.h"

namespace tidecp::cp {

// <X - M, M>, which is zero for a model whose rows are all least-squares ones. So it has far less
// noise in a sample than <X, M> has.
struct Excess {
  double value = 0;
  double doubt = 0;  // Twice its standard error, and a little for rounding.
};

Excess estimate_excess(const Miniature& miniature, const Model& model);

// The energies of the best patterns that the model leaves out, strongest first.
struct Rivals {
  std::vector<double> patterns;
  std::vector<double> all;  // With the gains of splitting a component, if those were sought.
};

Rivals find_rivals(const Miniature& miniature, const Model& model, uint64_t seed, bool splits);

}  // namespace tidecp::cp

#pragma once

#include <span>

// Decisions about a model's components that need only its Gram matrices.

#include "cp/algebra.h"

namespace tidecp::cp {

// For each component, weakest first, the energy lost if it is given up. Either the others take over
// what they can of it, by solving again whichever mode loses least, or it merges with one of them.
// It is 0 for one that prune() would drop at this `least_share`.
std::vector<double> losses(const PerMode& grams, double least_share = 0);

// The energy at which patterns would gain this much in all, in the places of the weaker components.
double level_for(std::span<const double> losses, double gain);

// As losses(), in the order of the components.
std::vector<double> loss_of_each(const PerMode& grams, double least_share = 0);

// Narrows a model to `rank` components. Returns a matrix T_n for each mode such that the factors
// A_n T_n are close to the wide model, and balanced. A component that adds under `least_share` of
// the energy of those that it overlaps is dropped even if there is room, which leaves columns of
// zeros.
PerMode prune(const PerMode& grams, int rank, double least_share);

// The same for the nearest model of equal width whose components do not cancel. See tangle.h.
PerMode untangle(const PerMode& grams);

}  // namespace tidecp::cp

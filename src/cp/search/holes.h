#pragma once

// A pattern that the model leaves out may be heavy where the tensor has no cell. A light flow in
// such a *hole* gains a refit more than the gate books for it, so the gate must then close sooner.
// journal/gate-bound.md has the argument.

#include <vector>

#include "cp/search/scouts.h"
#include "cp/watch.h"

namespace tidecp::cp {

// Of the finds that are steep, and that could take that place once their holes are filled.
// `mean_energy` is that of the tensor's cells.
std::vector<Holes> find_holes(const Residual& residual, const Scouts& scouts, double weakest,
                              double mean_energy);

// The most that a refit of this rank gains by changes for which the gate has booked `lead`.
double gain_from(double lead, std::span<const Holes> holes, size_t rank);

// The inverse: how much it may book before a refit gains `gain`.
double lead_for(double gain, std::span<const Holes> holes, size_t rank);

}  // namespace tidecp::cp

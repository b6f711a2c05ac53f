#pragma once

#include "cp/algebra.h"

namespace tidecp::cp {

// Narrows a model to `rank` components, from its Gram matrices alone. Returns a matrix T_n for
// each mode such that the factors A_n T_n are close to the wide model, and balanced. Components
// that add under `least_energy` are dropped even if there is room, which leaves columns of zeros.
// The surplus goes in at most `stages` steps, with the rest refitted after each.
PerMode prune(const PerMode& grams, int rank, double least_energy, int stages);

}  // namespace tidecp::cp

#pragma once

#include "cp/solve/als.h"
#include "query/cores.h"

namespace tidecp::decompose {

// The best model that a short search finds, with its fit measured. Each of its components explains
// at least `least_energy` that the others could not, or has columns of zeros.
cp::Factors fit(cp::Als& als, double least_energy, query::Effort& effort);

}  // namespace tidecp::decompose

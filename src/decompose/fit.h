#pragma once

#include "cp/solve/als.h"
#include "query/cores.h"

namespace tidecp::decompose {

// The best model that a short search finds, with its fit measured. Each of its components explains
// some energy that the others could not, or has columns of zeros.
struct LeastEnergy {
  double beside_others = 0;  // For a component that the others would explain in part.
  double alone = 0;
};
cp::Factors fit(cp::Als& als, LeastEnergy least, query::Effort& effort);

// The model of `als`'s cells that has these columns in all modes but the last. They are those of a
// model of the same cells without that mode.
cp::Factors with_times(cp::Als& als, const cp::Layout& timeless, const cp::Factors& factors);

}  // namespace tidecp::decompose

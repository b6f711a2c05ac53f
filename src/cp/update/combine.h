#pragma once

#include "cp/model.h"

namespace tidecp::cp {

// Rounds on different changes led from `base` to `large`, and also from `base` to `small`. Each
// step is the answer to its own changes, so to first order the answer to both is their sum:
//
//     A = large + (small - base)
//
// This makes that model, and if it must be nonnegative, leaves zeros for the negative entries.
// Its cost follows the rows that `small` changed, and no row is sent. The
// summary of `small` must already count all the cells, and have the scales of `base`. All three
// have their rows on the same members.
Model combine(Context context, const Model& base, const Model& large, Model small);

}  // namespace tidecp::cp

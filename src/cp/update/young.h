#pragma once

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// The cache takes a row's old cells to be spread over time as the model is. Those of a *young*
// source lie mostly in the open time bin, and came while that bin's row was still small. So rounds
// leave its row too small, by half. This solves such rows again from all of their cells, which are
// few. `all` are this member's cells as of the model, and no changes wait. Returns whether any
// member had such a source. Collective.
bool solve_young(Context context, Model& model, const tensor::Cells& all);

}  // namespace tidecp::cp

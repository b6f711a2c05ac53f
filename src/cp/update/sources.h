#pragma once

// The cache takes a row's old cells to be spread over time as the model is, so rows go wrong where
// they are not. Runs are sorted by source, so a few sources can be solved from their real cells at
// little cost. That is done for two sets:
//
// - *Young* sources, whose cells lie mostly in the open time bin. Those came while that bin's row
//   was still small, so rounds leave their rows too small, by half.
// - A sample of the others. If it shows that many rows lag, whatever the cause, all are solved.
//
// `all` are this member's cells as of the model. The functions are collective.

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

inline constexpr double kGrowthToMend = 0.0025;  // Rounds mend rows at each such share of energy.
inline constexpr double kLeastRead = 0.01;  // Analysts read a row from this share of a cell's on.

// Returns whether any member's rows have changed.
bool mend_sources(Context context, Model& model, const tensor::Cells& all);

// The same after a round, if the tensor has grown enough since the last time.
void mend_sources_if_due(Context context, Model& model, const tensor::Cells& all);

}  // namespace tidecp::cp

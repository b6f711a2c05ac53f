#pragma once

// A *fan* is a component with few hosts on one side, such as a scan. Each host on its other side
// has few cells, in few time bins, and its row depends on how those bins compare with the others.
// The cache takes its cells to be spread over time as the component is, so such rows go wrong as a
// bin fills. The cells of the few hosts are few too, so the column is solved again from those.

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// Local. Starts to watch how the components grow, unless the model does already.
void watch_fans(Model& model);

// Solves the fans that have grown much since they last were, or since `watch_fans()`. `all` are this
// member's cells as of the model. Returns whether there were any. Collective.
bool solve_fans(Context context, Model& model, const tensor::Cells& all);

}  // namespace tidecp::cp

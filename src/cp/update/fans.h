#pragma once

// A *fan* is a component with few sources, such as a scan. Each of its destinations has few cells,
// in few time bins, so its row depends on how those bins compare with the others. The cache takes
// its cells to be spread over time as the component is, and the row goes wrong as a bin fills. But
// a few sources' cells are cheap to find, so the column is solved again from those.

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// `all` are this member's cells as of the model. Collective.
void solve_due_fans(Context context, Model& model, const tensor::Cells& all);

// The same for a full refresh, whose last sweep moved time after it had solved the hosts.
void solve_all_fans(Context context, Model& model, const tensor::Cells& all);

// Local. Makes each fan due once more.
void hasten_fans(Model& model);

}  // namespace tidecp::cp

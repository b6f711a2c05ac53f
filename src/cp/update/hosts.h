#pragma once

// The cache takes a host's peers in the closed time bins to move as their components do. That fails
// where a component blends patterns that grow at different rates, and a full refresh may also stop
// before such rows have come to rest. No rule tells when, so it is measured: runs and files are
// sorted by source, and a sample of the sources can be solved from their real cells at little cost.
// Only if many of those lag are all cells read.
//
// `all` are this member's cells as of the model, in which no changes wait. Collective.

#include "cp/model.h"
#include "cp/update/settled.h"

namespace tidecp::cp {

// Solves the hosts' rows from all cells if they are owed, or a sample calls for it, or what rounds
// and flushes have noted in `model.upkeep`.
Model check_hosts(Context context, Model model, const tensor::Cells& all);

// Solves the rows of the first two modes in turn until few of them move, and judges the sizes of
// all rows anew. If the rows are owed, it begins with the other modes but time.
Model solve_hosts(Context context, Model model, const tensor::Cells& all);

// The `earlier` verdicts, once the model's rows were solved from all cells, which the layout has.
// A flush judges only the labels that it names, and rounds would go on taking any other row that
// has grown for zeros.
Settled::Pointer rejudged(Context context, const Layout& layout, const Model& model,
                          const Settled::Pointer& earlier);

// Local. Whether the changes since all cells were last read have paid for reading them again.
bool may_check_hosts(Context context, const Model& model);

}  // namespace tidecp::cp

#pragma once

// A round's cost follows the rows that it solves, and one batch hardly moves an established row.
// So the changes whose labels are all settled wait, and a *flush* gives many batches of them one
// round. The others are urgent, and get a round at once: so does every cell of a new host. If only
// its source is not settled, a change is urgent for that row, and waits for the other modes.
//
// The summary counts waiting changes from the start, and so do the gate and the reported fit.

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// Takes in a batch's changes. Afterwards each label that they name has a row.
Model absorb(Context context, const Model& model, const tensor::Cells& changes);

// Solves the rows for all changes that wait.
Model flush(Context context, const Model& model);

// For a team that may have lost members. What waited on those is left to the next full refresh,
// which becomes due.
Model regroup(Team& team, Model model);

// Local, and about the whole team.
bool is_waiting(const Model& model);
bool flush_due(const Model& model);

}  // namespace tidecp::cp

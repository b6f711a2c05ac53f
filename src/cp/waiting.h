#pragma once

// A round's cost follows the rows that it solves, and one batch hardly moves an established row.
// So the changes whose labels are all settled wait, and a *flush* gives many batches of them one
// round. The others are urgent, and get a round at once: so does every cell of a new host. If only
// its source is not settled, a change is urgent for that row, and waits for the other modes.
//
// A flush works on a frozen model, beside the rounds, and its step is then added to theirs.
//
// The summary counts waiting changes from the start, and so do the gate and the reported fit.

#include <optional>

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// Takes in a batch's changes. Afterwards each label that they name has a row.
Model absorb(Context context, const Model& model, const tensor::Cells& changes);

// For cells that the model has absorbed, but not on this member: they came with a tile, or from a
// checkpoint. The next flush settles their labels.
Model adopt(Context context, Model model, const tensor::Cells& cells);

struct Flushed {
  Model before;
  Model after;
  partition::Placement placement;  // Of their rows.
};

// Solves the rows for all changes that wait.
Flushed flush(Context context, const Model& frozen);

// Adds a flush to the model that rounds have made of the frozen one meanwhile. What they have left
// waiting still waits. Absent if a full refresh or distrust() has made the flush obsolete.
std::optional<Model> join(Context context, Flushed flushed, const Model& live);

// For a team that may have lost members. What waited on those is left to the next full refresh,
// and a look becomes due, which tells whether that must come at once.
Model regroup(Team& team, Model model);

// Local, and about the whole team.
bool is_waiting(const Model& model);
bool flush_due(const Model& model);
bool flush_overdue(const Model& model);  // No more may come until a flush has been joined.

}  // namespace tidecp::cp

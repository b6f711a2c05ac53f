#pragma once

// A round's cost follows the rows that it solves, and one batch hardly moves an established row.
// So in a large tensor changes wait, and a *flush* gives many batches of them one round. Meanwhile
// each batch gets an *interim round*. That solves time from a sample, and the rows of the labels
// that are not settled, such as new hosts. The flush starts again from the rows before all those.
//
// A flush works on a frozen model, beside the rounds, and their later steps are then added to it.
// The model is a sound one at every point: if what waits is forgotten, settled rows only lag.

#include <optional>

#include "cp/model.h"
#include "cp/watch.h"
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
  bool solved = false;             // Whether those differ, on any member.
};

// Solves the rows for all changes that wait. Given `all` of this member's cells as of that model,
// it then solves the rows of young sources and early hosts from those. Every member gives them, or
// none does.
Flushed flush(Context context, const Model& frozen, const tensor::Cells* all = nullptr);

// Adds a flush to the model that rounds have made of the frozen one meanwhile. What they have left
// waiting still waits. Absent if a full refresh or distrust() has made the flush obsolete.
std::optional<Model> join(Context context, Flushed flushed, const Model& live);

// Solves the fans (fans.h) and the sources (sources.h) that rounds have made due. `all` are this
// member's cells as of the model.
Model mend_lagging(Context context, Model model, const tensor::Cells& all);

// The rest is local, and about the whole team.

// What a new team needs of a model, beside its summary and rows. Any member can give it.
struct Legacy {
  std::optional<WatchFigures> watch;
  double waited = 0;  // The turnover of the changes that waited.
  double patience = 1;

  static Legacy of(const Model& model);
};

// For a team whose members may have changed. What waited is left to the next full refresh, and a
// look becomes due, which tells whether that must come at once. Probes go on meanwhile.
Model regroup(Model model, Legacy legacy);

bool is_waiting(const Model& model);
bool awaits_flush(const Model& model);              // That, or early hosts may be due.
bool may_lag(Context context, const Model& model);  // Whether it is so large that changes may wait.

// How much there is for a flush to do. From 1 on it is due.
double flush_urgency(const Model& model);
inline constexpr double kFlushOverdue = 2.5;  // No more may come until a flush has been joined.

}  // namespace tidecp::cp

#pragma once

// A round's cost follows the rows that it solves, and one batch hardly moves an established row.
// So in a large tensor changes wait, and a *flush* gives many batches of them one round. Meanwhile
// each batch's round solves only time and the rows that are not settled: those that are new, and
// the *restless* ones, which the last flush expects to move much. The flush starts again from the
// model before all those rounds.
//
// A flush works on a frozen model, beside the rounds, and their later changes are then taken in
// again. The model is a sound one at every point: if what waits is forgotten, settled rows only
// lag.

#include <optional>

#include "cp/model.h"
#include "cp/watch.h"
#include "tensor/cells/cells.h"

namespace tidecp::cp {

// Takes in a batch's changes. Afterwards each label that they name has a row. `all` are this
// member's cells, the changes included. Every member gives them, or none does. They are read only
// for a time bin that fills again, or whose sums were lost, and without them that is put off.
Model absorb(Context context, const Model& model, const tensor::Cells& changes,
             const tensor::Cells* all = nullptr);

// The same for the changes of many rounds. It first counts them, which takes a message more. A
// round sifts them instead, and that takes 70 bytes for each.
Model absorb_many(Context context, Model model, const tensor::Cells& changes);

// Gives the model that a full refresh has made of `frozen` and `all` what rounds need.
Model ready_for_rounds(Context context, Model swept, const Model& frozen, const tensor::Cells& all);

struct Flushed {
  Model before;
  Model after;
  partition::Placement placement;   // Of their rows.
  double most_patience = HUGE_VAL;  // With which the next flush fits in memory.
  bool calls_for_hosts = false;     // `after` is due for check_hosts(), which may take far longer.
  bool has_caught_up = false;
};

// Solves the rows for all changes since the last flush. `all` is as for absorb().
Flushed flush(Context context, const Model& frozen, const tensor::Cells* all = nullptr);

// The same, but it leaves the check of the hosts (hosts.h) to the caller.
Flushed flush_rows(Context context, const Model& frozen, const tensor::Cells* all);

// Adds a flush to the model that rounds have made of the frozen one meanwhile. What they have left
// waiting still waits. Absent if a full refresh or distrust() has made the flush obsolete.
std::optional<Model> join(Context context, Flushed flushed, const Model& live);

// Takes in again what `live` has had since the flush, so that a later join() has less to do.
Flushed catch_up_flush(Context context, Flushed flushed, const Model& live);

// The rest is local, and about the whole team.

// What a new team needs of a model, beside its summary and rows. Any member can give it.
struct Legacy {
  std::optional<WatchFigures> watch;
  double waited = 0;  // The turnover of the changes that waited.
  double patience = 1;

  static Legacy of(const Model& model);
};

// For a team whose members may have changed. What waited is forgotten (see owed.h), and a look
// becomes due, which tells whether a full refresh must come at once. Probes go on meanwhile.
Model regroup(Model model, Legacy legacy);

bool is_waiting(const Model& model);
bool awaits_flush(const Model& model);              // That, or an open bin must be read.
bool may_lag(Context context, const Model& model);  // Whether it is so large that changes may wait.

// How much there is for a flush to do. From 1 on it is due.
double flush_urgency(const Model& model);
inline constexpr double kFlushOverdue = 2.5;  // No more may come until a flush has been joined.

}  // namespace tidecp::cp

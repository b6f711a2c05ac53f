#pragma once

// The changes that wait (waiting.h) live only in memory, so a model that was regrouped or read from
// a disk may have forgotten some. Its rows are then *owed*: a flush that is given all cells calls
// for the hosts to be solved from those, and until then awaits_flush() holds. All of this is local.

#include <cmath>

#include "cp/model.h"

namespace tidecp::cp {

// For such a model, if it may lag. There is no bound on the changes that its rows lack.
inline Model owe_rows(Model model) {
  if (!model.summary.exact) model.upkeep.unsolved = HUGE_VAL;
  return model;
}

inline bool owes_rows(const Model& model) { return std::isinf(model.upkeep.unsolved); }

// What must become of the live model before it is frozen for a flush, so that join() knows it.
Model ready_for_flush(Settings settings, Model model);

}  // namespace tidecp::cp

#pragma once

// A check changes no rows. It bounds the model's debt (debt.h), clears the rest from the gate's
// books, corrects the reported fit, and says whether a full refresh is called for. The members draw
// a core, and the root sends scouts over it, so a check takes about ten collectives on any team.
//
// A *probe* takes its core from the time bins that are filling, or else from the recent changes. It
// tells diffuse noise, which no refit could explain, from what might deserve a component. If that
// leaves much debt, or the model has changed much, a *look* takes a core of all cells.
//
// Only a core that could have shown a gain may clear it. A coarse look (core_labels.h) clears
// nothing and calls for a full refresh, and a probe owes whatever it may have missed.

#include <optional>

#include "cp/gate.h"
#include "cp/watch.h"

namespace tidecp::cp {

struct Checked {
  Accounts accounts;                   // The model's, as the check left them.
  std::shared_ptr<const Watch> watch;  // Null if the model had none that could go on.
  std::optional<Reading> reading;
  bool has_looked = false;
};

// `all` are this member's cells as of the model. Given `whole_from`, only those from that time on
// can be read, as after a recovery, so that it only probes. `recent` are the changes that its watch
// lacks. Whatever the outcome, the new watch has those. Changes that are missing stay booked until
// a look. Collective.
Checked check_model(Context context, const Model& model, const tensor::Cells& all,
                    const tensor::Cells& recent, uint64_t seed, std::optional<Key> whole_from = {});

// The live model with the check of an earlier state of it. Local.
Model with_check(Model live, const Checked& checked);

// Whether a check could open the gate, or else only a full refresh. Local.
bool can_check(const Model& model);

}  // namespace tidecp::cp

#pragma once

// The search of a tensor of any size, spread over any team. The root searches a core of it. What
// leads there is *lifted*: sweeps over all cells give every label its row, and the exact fit. A
// core that is coarse, or whose lead the lift has not collected, cannot end the search. Open
// contests (open_contest.h) then do. That is spared if the lift has also weighed every pattern that
// a false lead could have displaced.

#include "cp/search/plan.h"

namespace tidecp::cp {

// It is the same on every member.
struct Improved {
  double gain = 0;             // In energy explained.
  std::vector<double> rivals;  // The energies of the best patterns that are left out, descending.
  std::vector<Holes> holes;    // Theirs.
  double futile = 0;           // See negative.h.
  std::optional<double> unlisted;  // Of its inventory, if it has taken one. See inventory.h.
  double undone = 0;               // What more sweeps would have gained. It stays owed.
  bool was_coarse = false;         // Its last core. See core_labels.h.
};

// `model` is zero, or has just gained `effort.swept` by a sweep. Afterwards it is swept.
// Collective.
Improved improve(Als& als, Factors& model, Effort effort, uint64_t seed);

}  // namespace tidecp::cp

#pragma once

// What the root makes of a core in a check. Both functions are collective, and their results mean
// something only on the root.

#include "cp/search/core_tensor.h"
#include "cp/watch.h"

namespace tidecp::cp {

// The best patterns that `model` leaves out in a core of some time bins. Given the model `before`
// some changes, the core is of those, and the patterns are in what the rounds made of them. A fold
// is among them as a find that would gain as much in the place of the weakest component.
Suspects find_suspects(const Settings& settings, CoreTensor& core, const Model& model,
                       const Model* before, const Watch& watch, uint64_t seed);

struct Look {
  Suspects rivals;
  std::optional<double> unlisted;  // Of its inventory, if it has taken one that brought no fold.
  double unsettled = 0;            // What a model that creeps has gained by sweeps on the core.

  // <X - M, M>, which is zero for a model whose rows are all least-squares ones. So it has far less
  // noise in a sample than <X, M> has.
  double excess = 0;
  double noise = 0;  // Its standard error.
  double doubt = 0;  // Twice that, and a little for rounding.
};

// The same for a core of all cells. It takes no inventory while the watch has `unlisted`.
Look look_at(const Settings& settings, CoreTensor& core, const Model& model, const Watch& watch,
             uint64_t seed);

}  // namespace tidecp::cp

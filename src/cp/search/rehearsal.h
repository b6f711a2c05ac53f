#pragma once

// Crossing a model with a random start takes about ten sweeps, and seldom gains. So in a large
// tensor it is first tried on the miniature.

#include "cp/search/miniature.h"

namespace tidecp::cp {

struct Rehearsal {
  Shards start;     // The random start after its sweeps, in weighted rows.
  double gain = 0;  // What it or the crossing explains beyond the model. The same on every member.
};

// `model` and `start` are the owners' rows for the miniature's labels, and are equally wide.
// `mean_energy` is that of the tensor's cells. Collective.
Rehearsal rehearse(factors::Kind kind, const Miniature& miniature, Shards model, Shards start,
                   int random_sweeps, double mean_energy);

}  // namespace tidecp::cp

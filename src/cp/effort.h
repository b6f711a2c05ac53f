#pragma once

// How hard a refresh of all cells searches.

#include "cp/search.h"

namespace tidecp::cp {

struct Effort {
  double growth = 0;  // The share of the tensor's energy that is new since the last sweep.
  double sweeps = 0;  // What may be spent without regard to gain. Zero for a large tensor.
  bool tiny = false;
  double luck = 0;  // Uniform in [0, 1).

  bool small() const { return sweeps > 0; }
};

// `pieces` are those of the whole team's cells.
Effort effort_for(Settings settings, const Summary& summary, double pieces, uint64_t seed);

// Runs contests until another is not worth its work, and leaves the incumbent swept. Collective;
// for a small tensor, the team is of one.
void improve(Als& als, Search& search, Effort effort);

}  // namespace tidecp::cp

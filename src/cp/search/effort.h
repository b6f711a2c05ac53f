#pragma once

// How hard a refresh of all cells searches.

#include "cp/search/search.h"

namespace tidecp::cp {

// A model has stopped changing once its full refreshes gain under this share of the gate's
// allowance.
inline constexpr double kStillShare = 0.05;

// Below this fit, one component that is missed can be 2% of it.
inline constexpr double kVeryPoorFit = 0.25;

struct Effort {
  double growth = 0;  // The share of the tensor's energy that is new since the last look or search.
  double changed = 0;     // The gate's running total of changed energy,
  double unsearched = 0;  // and its rise since the last full refresh, if known.
  double pace = 0;        // What full refreshes have lately gained for each unit of that.
  // What may be spent without regard to gain, in sweeps. That is a fixed amount of work, so for a
  // large tensor it is a small fraction of one sweep.
  double sweeps = 0;
  double luck = 0;    // Uniform in [0, 1).
  bool calm = false;  // Sweeps have gained little of late, so a contest must promise some gain.

  // Whether a full refresh costs so little that there is no call for probes or a miniature.
  bool small() const;
};

// `pieces` are those of the whole team's cells.
Effort effort_for(Settings settings, const Summary& summary, double pieces, uint64_t seed);

// Runs contests until another is not worth its work, makes the escapes that are due, and leaves
// the incumbent swept. Returns the gain that the next refresh should go by. `lucky` is whether a
// random contest has gained much of late. Collective.
double improve(Als& als, Search& search, Effort effort, bool lucky = false);

}  // namespace tidecp::cp

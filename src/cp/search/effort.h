#pragma once

// How hard a refresh of all cells searches.

#include "cp/search/search.h"

namespace tidecp::cp {

struct Effort {
  double growth = 0;  // The share of the tensor's energy that is new since the last look or search.
  double unsearched = 0;  // The energy that has changed since the last full refresh, if known.
  double pace = 0;        // What full refreshes have lately gained for each unit of that.
  double sudden = 0;      // The energy of the best pattern that a probe has found in those changes.
  bool is_probed = false;  // Whether probes have scouted all of them.
  // The *free work*, which may be spent without regard to gain, in sweeps. It is a fixed amount, so
  // for a large tensor it is a small fraction of one sweep.
  double sweeps = 0;
  // Whether a full refresh costs so little that there is no call for probes or a miniature.
  bool small = false;
  bool calm = false;  // Sweeps have gained little of late, so a contest must promise some gain.
  uint64_t seed = 0;
};

// `pieces` are those of the whole team's cells.
Effort effort_for(Settings settings, const Summary& summary, double pieces, uint64_t seed);

// Runs contests until another is not worth its work, makes the other moves that are paid for, and
// leaves the incumbent swept. `budgets` are what the last refresh left, or empty if that is not
// known. Only the root's count. Returns the gain that the next refresh should go by. Collective.
double improve(Als& als, Search& search, Effort effort, std::vector<MoveBudget>& budgets);

}  // namespace tidecp::cp

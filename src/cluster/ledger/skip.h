#pragma once

// Where version numbers go on after a resume. A restored cluster has forgotten which numbers it has
// used, and only the wall clock is left to order two restores. So the numbers follow the clock, at
// a million a second, and nothing may put them ahead of it. The ids of new components and findings
// then start from the same number.

#include "cluster/ledger/records.h"

namespace tidecp::ledger {

// For a resume at that wall time, which may be wrong.
Renumber renumber_at(int64_t wall_seconds, uint64_t random);

// The same if a node of release 0.4.0 takes part. It always adds the gap, so that is kept small.
Skip skip_at(int64_t wall_seconds, uint64_t random);

// The number that takes the place of `next`.
Version number_after(const Renumber& renumber, Version next);
Version number_after(const Skip& skip, Version next);

}  // namespace tidecp::ledger

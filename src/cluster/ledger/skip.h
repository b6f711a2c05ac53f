#pragma once

// Where version numbers go on after a resume. A restored cluster has forgotten which numbers it has
// used, and only the wall clock is left to order two restores. So the numbers follow the clock, and
// nothing may put them ahead of it. Each resume also adds at least a billion, so one that comes
// before the clock has earned that must wait. The ids of new components and findings then start
// from the same number.
//
// `born` is the wall time of the cluster's founding, or 0 if that is not known.

#include "base/types.h"

namespace tidecp::ledger {

// The cluster was resumed, and a history that is now lost may have used the next version numbers.
// The next version is `least` if that lies ahead at all, and otherwise `gap` further on.
struct Renumber {
  uint64_t gap = 0;
  Version least = 0;
};

// What earlier releases wrote for that. The next version is `gap` further on, and at least `least`.
struct Skip {
  uint64_t gap = 0;
  Version least = 0;
};

constexpr uint64_t kLeastGap = 1'000'000'000;

// Whether a clock that says so may be right.
bool is_plausible(int64_t wall_seconds);

// The number that belongs to a plausible wall time. It gains a billion a second in a new cluster,
// and ever less later on, so that it stays exact in JSON.
Version number_at(int64_t wall_seconds, int64_t born);

// How long a resume must wait, if `next` is the number that it would replace.
int64_t seconds_too_early(int64_t wall_seconds, int64_t born, Version next);

// For a resume that is not too early, at a wall time that may be wrong.
Renumber renumber_at(int64_t wall_seconds, int64_t born, Version next, uint64_t random);

// The number that takes the place of `next`.
Version number_after(const Renumber& renumber, Version next);
Version number_after(const Skip& skip, Version next);

}  // namespace tidecp::ledger

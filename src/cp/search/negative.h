#pragma once

// Finds with negative entries, for a model that may have none.
//
// Where one component holds two patterns, its residual is positive on some of their cells and
// negative on the others. A scout with both signs shows all that a second component would gain,
// and a nonnegative one only a part. So scouts keep their signs, and a find drops its negative
// entries when it joins a challenger.
//
// But some finds gain only by cancelling, and nothing tells those apart until a challenger loses.
// What such finds still promise after a search is *futile*, and audits take that much off theirs.

#include "cp/search/scouts.h"
#include "cp/solve/als.h"

namespace tidecp::cp {

// The rows as they are, if they may be signed. Otherwise their columns get the signs that make each
// component as positive as it can be, and what is still negative becomes zero. Collective.
Shards feasible(const Als& als, Shards rows);

// Flips the scouts' columns in pairs, so that each is as positive as it can be. Then each find
// loses its negative part, or `futile` if that is less.
void discount_negative(Scouts& scouts, double futile);

// Among the first `count` finds, the most that one exceeds `bar` by, thanks to its negative part.
double negative_lead(const Scouts& scouts, size_t count, double bar);

}  // namespace tidecp::cp

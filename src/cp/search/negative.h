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

namespace tidecp::cp {

// For each component and mode, the sign that makes it as positive as it can be.
Small positive_flips(const Shards& rows);

// Flips the scouts' columns in pairs, so that each is as positive as it can be. Then each find
// loses its negative part, or `futile` if that is less.
void discount_negative(Scouts& scouts, double futile);

// Among the first `count` finds, the most that one exceeds `bar` by, thanks to its negative part.
double negative_lead(const Scouts& scouts, size_t count, double bar);

}  // namespace tidecp::cp

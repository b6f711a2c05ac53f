#pragma once

// Patterns that cross, as do a port scan, a host scan and a flood with one victim, can share a few
// components that cancel. A fold (fold.h) weighs that from the patterns' rank-1 fits alone, and so
// misses what the group would gain in their holes. Here the cells decide. The model's cheapest
// components become *recruits*: near copies of a blend of those patterns. They pay only once ALS
// has moved them far, so no scout finds them, and pruning would drop them.
//
// `terms` are a signed model's `rank` components, followed by some of its residual's finds.

#include "cp/solve/als.h"

namespace tidecp::cp {

struct Draft {
  Eigen::Index anchor = 0;             // A term,
  std::vector<Eigen::Index> partners;  // and the other finds that have its hosts.
  std::vector<Eigen::Index> recruits;  // One component, or two if the anchor is a find.
};

// One for each place whose finds may make up for the recruits, if a partner outweighs `least`.
// Their order is drawn, and the promising ones mostly come first.
std::vector<Draft> drafts(const PerMode& terms, Eigen::Index rank, double least, uint64_t seed);

// The model's rows with the draft's recruits in place.
Shards with_recruits(const Factors& terms, Eigen::Index rank, const Draft& draft, uint64_t seed);

}  // namespace tidecp::cp

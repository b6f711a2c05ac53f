#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace tidecp {

// The ids that a cluster has had, oldest first: one from its founding, and one from each resume.
using Lineage = std::vector<ClusterId>;

// Older ids are forgotten, so that a lineage fits in the greeting of a connection.
inline constexpr size_t kLongestLineage = 48;

// Whether `lineage` has both ids, and `heir` is the later.
inline bool descends_from(const Lineage& lineage, ClusterId heir, ClusterId ancestor) {
  const auto earlier = std::ranges::find(lineage, ancestor);
  return earlier != lineage.end() && std::find(earlier + 1, lineage.end(), heir) != lineage.end();
}

}  // namespace tidecp

#pragma once

#include <map>

#include "fragments/node_set.h"
#include "partition/placement.h"

namespace tidecp::engine {

// What a worker knows of its memory. Both are 0 if it has no limit, or does not say.
struct MemoryUse {
  uint64_t usable_bytes = 0;
  uint64_t needed_bytes = 0;  // For its share of the latest version, or 0 if it has lost that.
};

// Tiles are shared evenly, so a machine that is smaller than the others may be unable to take its
// part. These are the workers that own no tile and should get none in this attempt. They still
// vote, and store fragments.
fragments::NodeSet find_small_workers(const partition::Placement& placement,
                                      const std::map<NodeId, MemoryUse>& workers);

}  // namespace tidecp::engine

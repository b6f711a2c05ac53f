#include "engine/small_workers.h"

namespace tidecp::engine {
namespace {

constexpr double kSmaller = 0.9;  // Machines of one kind differ a little.

}  // namespace

fragments::NodeSet find_small_workers(const partition::Placement& placement,
                                      const std::map<NodeId, MemoryUse>& workers) {
  fragments::NodeSet owners;
  for (size_t tile = 0; tile < placement.size(); ++tile) owners.insert(placement.owner(tile));
  std::optional<uint64_t> least_of_owners;
  double needed = 0;
  size_t measured = 0;
  for (const auto& [node, memory] : workers) {
    if (!owners.contains(node) || memory.usable_bytes == 0) continue;
    least_of_owners = std::min(least_of_owners.value_or(UINT64_MAX), memory.usable_bytes);
    needed += memory.needed_bytes;
    measured += memory.needed_bytes > 0 ? 1 : 0;
  }
  fragments::NodeSet small;
  for (const auto& [node, memory] : workers) {
    if (owners.contains(node) || memory.usable_bytes == 0) continue;
    // After a restart of all, nobody knows what a share takes. But the owners had room for theirs.
    const bool fits =
        measured > 0 && needed / measured * owners.size() / workers.size() <= memory.usable_bytes;
    if (!fits && memory.usable_bytes < kSmaller * least_of_owners.value_or(0)) small.insert(node);
  }
  return small;
}

}  // namespace tidecp::engine

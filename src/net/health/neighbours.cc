#include "net/health/neighbours.h"

#include <algorithm>

namespace tidecp::health {

std::vector<NodeId> neighbours_of(NodeId node, std::span<const NodeId> members) {
  const size_t size = members.size();
  const size_t place = std::ranges::lower_bound(members, node) - members.begin();
  if (place == size || members[place] != node) return {};
  std::vector<NodeId> neighbours;
  for (const size_t offset :
       {size_t{1}, std::max<size_t>(size / 5, 2), std::max<size_t>(2 * size / 5, 3)}) {
    neighbours.push_back(members[(place + offset) % size]);
    neighbours.push_back(members[(place + size - offset % size) % size]);
  }
  std::erase(neighbours, node);
  std::ranges::sort(neighbours);
  neighbours.erase(std::ranges::unique(neighbours).begin(), neighbours.end());
  return neighbours;
}

bool is_silent(NodeId neighbour, Network& network) {
  constexpr Duration kWhileDeaf = 4 * kPulsePeriod;
  constexpr Duration kOtherwise = 6 * kPulsePeriod;
  const Duration gap = network.pulse_gap(neighbour);
  return gap >= kOtherwise || (gap >= kWhileDeaf && network.is_deaf(neighbour, gap - kPulsePeriod));
}

}  // namespace tidecp::health

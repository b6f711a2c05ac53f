#include "cluster/ledger/zones.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace tidecp::ledger {

std::vector<NodeId> backups_across_zones(const Roster& roster, std::span<const NodeId> workers) {
  const auto zone_at = [&](size_t seat) {
    const Member* member = roster.find(workers[seat]);
    return member != nullptr ? std::string_view(member->zone) : std::string_view();
  };
  std::vector<size_t> seats(workers.size());
  std::iota(seats.begin(), seats.end(), 0);
  std::ranges::stable_sort(seats, {}, zone_at);
  if (seats.empty() || zone_at(seats.front()) == zone_at(seats.back())) return {};
  std::vector<NodeId> backups(workers.size());
  for (size_t i = 0; i < seats.size(); ++i) {
    backups[seats[i]] = workers[seats[(i + seats.size() / 2) % seats.size()]];
  }
  return backups;
}

std::string zone_warning(const Roster& roster) {
  std::map<std::string_view, size_t> sizes;
  for (const auto& [node, member] : roster.members) {
    if (member.voter && !member.zone.empty()) ++sizes[member.zone];
  }
  const size_t voters = roster.voters().size();
  for (const auto& [zone, size] : sizes) {
    if (size <= largest_minority(voters)) continue;
    return fmt::format("zone {} has {} of the {} nodes, so the cluster would stop without it", zone,
                       size, voters);
  }
  return "";
}

}  // namespace tidecp::ledger

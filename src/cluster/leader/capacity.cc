#include "cluster/leader/capacity.h"

#include <cmath>

namespace tidecp::leader {
namespace {

constexpr double kLeastChangeShare = 1.0 / 16;
constexpr double kLeastChangeBytes = 8e6;

constexpr double kAlike = 0.9;    // Machines of one kind differ a little.
constexpr double kMargin = 1.25;  // At most so much more than it needs does a node plan with.

// Which workers get no tiles, and how many bytes of the tensor the others can hold.
struct Deal {
  fragments::NodeSet spared;
  double capacity = 0;
};

fragments::NodeSet find_owners(const ledger::State& state) {
  fragments::NodeSet owners;
  if (state.latest() == nullptr) return owners;
  const partition::Placement& placement = *state.latest()->placement;
  for (size_t tile = 0; tile < placement.size(); ++tile) owners.insert(placement.owner(tile));
  return owners;
}

// A node that does not say has no limit.
double room_of(NodeId node, const Reports& reports) {
  const auto report = reports.find(node);
  const uint64_t room = report == reports.end() ? 0 : report->second.footprint.value.room_bytes;
  return room == 0 ? HUGE_VAL : room;
}

// Holding the tensor now comes first, then holding it after a failure, and then using more nodes.
Deal best_deal(std::span<const NodeId> workers, const ledger::State& state,
               const Reports& reports) {
  const fragments::NodeSet owners = find_owners(state);
  std::vector<NodeId> by_room(workers.begin(), workers.end());
  std::ranges::stable_sort(by_room, {}, [&](NodeId node) { return room_of(node, reports); });
  const double tensor = state.later.sizing.tensor_bytes;
  Deal best;
  std::pair best_merit(-1.0, -1.0);
  fragments::NodeSet spared;
  for (const NodeId smallest : by_room) {
    const double room = room_of(smallest, reports);
    const double capacity = room * (workers.size() - spared.size());
    const size_t left = ledger::fewest_heirs(state.roster.members.size(), spared.size());
    const std::pair merit(std::min(capacity, tensor), std::min(room * left, kMargin * tensor));
    if (merit > best_merit) {
      best = {spared, capacity};
      best_merit = merit;
    }
    if (owners.contains(smallest)) break;
    spared.insert(smallest);
  }
  return best;
}

bool differs(double recorded, double measured) {
  return std::abs(measured - recorded) > std::max(kLeastChangeBytes, kLeastChangeShare * recorded);
}

// A cluster that filled up under release 0.4.0 had kept room for the loss of one node.
uint64_t planned_before(const ledger::State& state, size_t owners, uint64_t least_room) {
  const uint64_t recorded = state.later.sizing.planned_bytes;
  return recorded > 0 ? recorded : least_room * (owners > 2 ? owners - 1 : owners);
}

// The rule until the tensor has been measured, by which workers of release 0.4.0 keep their room.
bool suffice_by_reports(std::span<const NodeId> workers, size_t voters, const Reports& reports) {
  return workers.size() + 1 >= voters || std::ranges::all_of(workers, [&](NodeId node) {
           return reports.at(node).fewest_workers <= workers.size();
         });
}

}  // namespace

std::optional<ledger::Sizing> next_sizing(const ledger::State& state, const Reports& reports) {
  if (state.roster.protocol() < kLevel5 || state.latest() == nullptr) return std::nullopt;
  const fragments::NodeSet owners = find_owners(state);
  ledger::Sizing next{.planned_bytes = UINT64_MAX};
  uint64_t least_room = UINT64_MAX;
  for (const NodeId owner : owners.list()) {
    const auto report = reports.find(owner);
    if (report == reports.end()) return std::nullopt;
    const Footprint& footprint = report->second.footprint.value;
    if (footprint.share_bytes == 0) return std::nullopt;
    next.tensor_bytes += footprint.share_bytes;
    next.planned_bytes = std::min(next.planned_bytes, footprint.planned_bytes);
    least_room = std::min(least_room, footprint.room_bytes);
  }
  if (next.planned_bytes == 0)
    next.planned_bytes = planned_before(state, owners.size(), least_room);
  const ledger::Sizing& recorded = state.later.sizing;
  const bool is_new = differs(recorded.tensor_bytes, next.tensor_bytes) ||
                      differs(recorded.planned_bytes, next.planned_bytes);
  return is_new ? std::optional(next) : std::nullopt;
}

fragments::NodeSet choose_spared(std::span<const NodeId> workers, const ledger::State& state,
                                 const Reports& reports) {
  return best_deal(workers, state, reports).spared;
}

bool can_take_over(std::span<const NodeId> workers, const ledger::State& state,
                   const Reports& reports) {
  const ledger::Sizing& sizing = state.later.sizing;
  if (sizing.tensor_bytes == 0) {
    return suffice_by_reports(workers, state.roster.voters().size(), reports);
  }
  const fragments::NodeSet owners = find_owners(state);
  return owners.count_in(fragments::NodeSet(workers)) == owners.size() ||
         best_deal(workers, state, reports).capacity >=
             std::min<double>(sizing.tensor_bytes, kAlike * sizing.planned_bytes);
}

bool can_hold(std::span<const NodeId> workers, const ledger::State& state, const Reports& reports) {
  return best_deal(workers, state, reports).capacity >= state.later.sizing.tensor_bytes;
}

}  // namespace tidecp::leader

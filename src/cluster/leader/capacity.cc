#include "cluster/leader/capacity.h"

#include <cmath>

#include "cluster/ledger/rooms.h"

namespace tidecp::leader {
namespace {

constexpr double kLeastChangeShare = 1.0 / 16;
constexpr double kLeastChangeBytes = 1e6;

constexpr double kAlike = 0.9;    // Machines of one kind differ a little.
constexpr double kMargin = 1.25;  // Nodes are chosen for a tensor that may grow by so much.

// Which workers get no tiles, and how many bytes of the tensor the others can hold.
struct Deal {
  fragments::NodeSet spared;
  double capacity = 0;
  double room_each = 0;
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

// A joiner that does not work may never come.
fragments::NodeSet voters_and(std::span<const NodeId> workers, const ledger::State& state) {
  fragments::NodeSet nodes = state.roster.voters();
  for (const NodeId worker : workers) nodes.insert(worker);
  return nodes;
}

bool has_full_heir(const ledger::State& state, const Reports& reports) {
  return std::ranges::any_of(*state.work.heirs(), [&](NodeId node) {
    const auto report = reports.find(node);
    return report != reports.end() && report->second.memory == Memory::kFull;
  });
}

// Holding the tensor now comes first, then holding it after a failure, and then using more nodes.
// A cluster that is full wants all the room that it can get after a failure.
Deal best_deal(std::span<const NodeId> workers, const ledger::State& state,
               const Reports& reports) {
  const fragments::NodeSet owners = find_owners(state);
  std::vector<NodeId> by_room(workers.begin(), workers.end());
  std::ranges::stable_sort(by_room, {}, [&](NodeId node) { return room_of(node, reports); });
  // The first measurement comes a moment after the first version, which may be of any size.
  const ledger::Sizing& sizing = state.work.sizing;
  const auto has_limit = [&](NodeId node) {
    return sizing.least_room_bytes > 0 || room_of(node, reports) != HUGE_VAL;
  };
  const bool is_unknown = sizing.tensor_bytes == 0 && std::ranges::any_of(owners.list(), has_limit);
  const double tensor = is_unknown ? HUGE_VAL : sizing.tensor_bytes;
  const bool wants_room = has_full_heir(state, reports);
  const double wanted = wants_room ? HUGE_VAL : kMargin * tensor;
  const size_t members = voters_and(workers, state).size();
  Deal best;
  std::pair best_merit(-1.0, -1.0);
  fragments::NodeSet spared;
  for (const NodeId smallest : by_room) {
    const double room = room_of(smallest, reports);
    const double capacity = room * (workers.size() - spared.size());
    const size_t left = ledger::fewest_heirs(members, spared.size());
    const std::pair merit(std::min(capacity, tensor), std::min(room * left, wanted));
    if (merit > best_merit) {
      best = {spared, capacity, room};
      best_merit = merit;
    }
    // Owners that a failure may leave by themselves keep their tiles, unless they only stood in.
    const bool may_give_back = (wants_room && state.work.once_spared.contains(smallest)) ||
                               (!is_unknown && spared.size() < ledger::most_spared(members));
    if (owners.contains(smallest) && !may_give_back) break;
    spared.insert(smallest);
  }
  return best;
}

bool differs(double recorded, double measured) {
  return std::abs(measured - recorded) > std::max(kLeastChangeBytes, kLeastChangeShare * recorded);
}

// A cluster that filled up under release 0.4.0 had kept room for the loss of one node.
uint64_t planned_before(const ledger::State& state, size_t owners, uint64_t least_room) {
  const uint64_t recorded = state.work.sizing.planned_bytes;
  return recorded > 0 ? recorded : least_room * (owners > 2 ? owners - 1 : owners);
}

// The first two figures of a record, if every owner can tell.
std::optional<ledger::Sizing> measure_tensor(const ledger::State& state, const Reports& reports) {
  if (state.latest() == nullptr) return std::nullopt;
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
  return next;
}

// Of the smallest node that takes tiles, if all of those have reported.
std::optional<Footprint> smallest_footprint(const ledger::State& state, const Reports& reports) {
  const auto heirs = state.work.heirs();
  const auto has_reported = [&](NodeId node) { return reports.contains(node); };
  if (heirs->empty() || !std::ranges::all_of(*heirs, has_reported)) return std::nullopt;
  const auto room = [&](NodeId node) { return room_of(node, reports); };
  return reports.at(std::ranges::min(*heirs, {}, room)).footprint.value;
}

// Nodes that have kept the room go on, whatever they have measured since.
double needed_bytes(const ledger::Sizing& sizing, double margin = 1) {
  return std::min(margin * sizing.tensor_bytes, kAlike * sizing.planned_bytes);
}

}  // namespace

std::optional<ledger::Sizing> next_sizing(const ledger::State& state, const Reports& reports) {
  const ledger::Sizing& recorded = state.work.sizing;
  ledger::Sizing next = recorded;
  if (const auto measured = measure_tensor(state, reports)) {
    next.tensor_bytes = measured->tensor_bytes;
    next.planned_bytes = measured->planned_bytes;
  }
  if (const auto smallest = smallest_footprint(state, reports)) {
    next.least_room_bytes = smallest->room_bytes;
    if (smallest->share_bytes > 0) next.its_share_bytes = smallest->share_bytes;
  }
  const bool is_new = differs(recorded.tensor_bytes, next.tensor_bytes) ||
                      differs(recorded.planned_bytes, next.planned_bytes) ||
                      differs(recorded.least_room_bytes, next.least_room_bytes);
  return is_new ? std::optional(next) : std::nullopt;
}

fragments::NodeSet choose_spared(std::span<const NodeId> workers, const ledger::State& state,
                                 const Reports& reports) {
  return best_deal(workers, state, reports).spared;
}

bool must_take_tiles_back(std::span<const NodeId> workers, const ledger::State& state,
                          const Reports& reports) {
  const auto room = [&](NodeId node) { return room_of(node, reports); };
  if (std::ranges::adjacent_find(workers, std::not_equal_to(), room) == workers.end()) return false;
  const auto works_on_tiles = [&](NodeId node) {
    return !state.work.spared.contains(node) && state.tiles_of(node) > 0;
  };
  return std::ranges::any_of(best_deal(workers, state, reports).spared.list(), works_on_tiles);
}

bool can_take_over(std::span<const NodeId> workers, const ledger::State& state,
                   const Reports& reports) {
  const fragments::NodeSet owners = find_owners(state);
  return owners.count_in(fragments::NodeSet(workers)) == owners.size() ||
         best_deal(workers, state, reports).capacity >= needed_bytes(state.work.sizing);
}

bool can_inherit(size_t heirs, const ledger::State& state) {
  const ledger::Sizing& sizing = state.work.sizing;
  return heirs > 0 &&
         (sizing.least_room_bytes == 0 || sizing.least_room_bytes * heirs >= needed_bytes(sizing));
}

bool can_hold(NodeId without, std::span<const NodeId> workers, const ledger::State& state,
              const Reports& reports) {
  const ledger::Sizing& sizing = state.work.sizing;
  const Deal deal = best_deal(workers, state, reports);
  std::vector<double> rooms;
  for (const NodeId node : voters_and(*state.work.workers, state).list()) {
    const ledger::Member* member = state.roster.find(node);
    if (node == without || member == nullptr || member->leaving) continue;
    const double recorded = member->room_bytes > 0 ? member->room_bytes : deal.room_each;
    rooms.push_back(reports.contains(node) ? room_of(node, reports) : recorded);
  }
  return deal.capacity >= sizing.tensor_bytes &&
         ledger::room_after_failure(rooms, deal.spared.size() + state.spared_members()) >=
             needed_bytes(sizing, kMargin);
}

}  // namespace tidecp::leader

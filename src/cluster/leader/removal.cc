#include "cluster/leader/removal.h"

#include "cluster/leader/capacity.h"

namespace tidecp::leader {
namespace {

constexpr Duration kPatience = 5s;

struct AskRoom {
  static constexpr net::MessageKind kKind = 91;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = bool;
  NodeId without = 0;
};

bool is_staying(NodeId node, const ledger::State& state) {
  const ledger::Member* member = state.roster.find(node);
  return member != nullptr && !member->leaving;
}

// Fewer nodes must each store more, and a write needs a majority of them.
bool have_disk_without(NodeId node, const ledger::State& state, const Reports& reports) {
  if (!is_staying(node, state)) return true;
  size_t staying = 0;
  size_t full = 0;
  for (const NodeId voter : state.roster.voters().list()) {
    if (voter == node || !is_staying(voter, state)) continue;
    ++staying;
    const auto report = reports.find(voter);
    if (report != reports.end() && report->second.disk_is_spent.value) ++full;
  }
  return full == 0 || 2 * full < staying;
}

}  // namespace

bool have_room_without(NodeId node, const ledger::State& state, const Reports& reports) {
  if (state.is_drained(node) || !is_staying(node, state)) return true;
  std::vector<NodeId> staying;
  uint32_t fewest = 0;
  for (const NodeId worker : *state.heirs()) {
    if (worker == node || !is_staying(worker, state)) continue;
    staying.push_back(worker);
    if (const auto report = reports.find(worker); report != reports.end()) {
      fewest = std::max(fewest, report->second.fewest_workers);
    }
  }
  return staying.size() >= fewest &&
         (staying.empty() ? state.later.spared.size() == 0 : can_hold(staying, state, reports));
}

bool has_last_copy(NodeId node, const ledger::State& state) {
  const auto is_there = [&](NodeId id) {
    return state.is_worker(id) && state.roster.find(id) != nullptr;
  };
  for (const auto& [version, retained] : state.versions) {
    if (retained.pins > 0) continue;
    const versions::Location location = retained.published->location();
    for (const NodeId owner : *location.workers) {
      const NodeId backup = location.backup_of(owner).value_or(owner);
      if (owner != node && backup != node) continue;
      const NodeId other = owner == node ? backup : owner;
      if (other == node || !is_there(other)) return true;
    }
  }
  return false;
}

RemovalCheck::RemovalCheck(net::Rpc& rpc, ledger::Ledger& ledger, const Reports& reports)
    : rpc_(rpc), ledger_(ledger) {
  rpc.serve<AskRoom>([this, &reports](NodeId, const AskRoom& ask) {
    const ledger::State& state = ledger_.state();
    const auto has_reported = [&](NodeId node) { return reports.contains(node); };
    // A new leader hears from all that run within a moment.
    ledger_.wait_until(rpc_.env().now() + silence_limit(0),
                       [&] { return std::ranges::all_of(*state.workers, has_reported); });
    if (!have_disk_without(ask.without, state, reports)) {
      throw Error(Code::kConflict,
                  "the other nodes' disks are too full to take over from node {}: first add a "
                  "node, or make room",
                  ask.without);
    }
    return have_room_without(ask.without, state, reports);
  });
}

void RemovalCheck::insist_on_room_without(NodeId node) {
  const ledger::State& state = ledger_.state();
  if (state.is_drained(node) || state.roster.protocol() < kLevel5) return;
  const std::optional<NodeId> leader = ledger_.consensus().leader();
  if (!leader) throw ledger_.consensus().unavailable("the cluster has no leader");
  if (!rpc_.call(*leader, AskRoom{node}, kPatience)) {
    throw Error(Code::kConflict,
                "the other nodes lack the memory for the tiles of node {}: first add a node, or "
                "raise their --memory-limit-mb",
                node);
  }
}

}  // namespace tidecp::leader

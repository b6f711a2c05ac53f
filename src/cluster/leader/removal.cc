#include "cluster/leader/removal.h"

#include "cluster/leader/capacity.h"
#include "cluster/ledger/safety.h"
#include "fragments/writer.h"

namespace tidecp::leader {
namespace {

constexpr Duration kPatience = 5s;
constexpr Duration kProofreadPatience = 1s;

// A large tensor is saved in parts, each of which frees an older one. A disk holds up to this share
// of the new fragments, and so many more bytes, beside those that they replace.
constexpr uint64_t kPartsAtATime = 8;
constexpr uint64_t kLeastOverlapBytes = uint64_t{256} << 20;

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
  if (state.is_drained(node) || !is_staying(node, state)) return true;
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
  if (!is_staying(node, state)) return true;
  // The room for a later failure counts on a voter that has no tiles now, unless it would get none.
  const bool is_spared = state.work.spared.contains(node) || state.work.spared_away.contains(node);
  const bool is_awaited = state.is_drained(node) && state.roster.find(node)->voter && !is_spared;
  if (state.is_drained(node) && !is_awaited) return true;
  std::vector<NodeId> staying;
  for (const NodeId worker : *state.work.heirs()) {
    if (worker != node && is_staying(worker, state)) staying.push_back(worker);
  }
  return (staying.empty() ? state.work.spared.size() == 0
                          : can_hold(node, staying, state, reports));
}

// A writer lowers k until enough nodes have taken their fragments, which then grow.
bool can_recode_without(NodeId node, const ledger::State& state, const Reports& reports) {
  const fragments::NodeSet voters = state.roster.voters();
  if (!voters.contains(node) || !is_staying(node, state)) return true;
  fragments::NodeSet staying;
  for (const NodeId voter : voters.list()) {
    if (voter != node && is_staying(voter, state)) staying.insert(voter);
  }
  if (staying.size() == 0) return true;  // The ledger refuses that, and says why.
  const std::array configurations{voters, staying};
  uint64_t bytes = 0;
  uint64_t freed_bytes = 0;  // On each node.
  std::vector<fragments::Receipt> receipts = state.receipts();
  std::ranges::copy(std::views::values(state.objects.receipts), std::back_inserter(receipts));
  for (const fragments::Receipt& receipt : receipts) {
    if (ledger::is_safe(receipt, configurations)) continue;
    bytes += receipt.bytes;
    freed_bytes += receipt.bytes / receipt.k;
  }
  // The writers do not wait for nodes that are away.
  fragments::NodeSet takers;
  for (const NodeId voter : (state.is_worker(node) ? voters : staying).list()) {
    if (state.is_worker(voter)) takers.insert(voter);
  }
  const uint32_t most_k = choose_k(takers, configurations, fragments::Patience::kThorough);
  for (uint32_t k = most_k; k > 0; --k) {
    const uint64_t each = bytes / k;
    const uint64_t growth = each - std::min(each, freed_bytes);
    const uint64_t needed = std::min(each, growth + each / kPartsAtATime + kLeastOverlapBytes);
    fragments::Receipt written{.k = k};
    for (const NodeId taker : takers.list()) {
      const auto report = reports.find(taker);
      if (report == reports.end() ||
          report->second.disk_room_bytes.value.value_or(needed) >= needed)
        written.holders.insert(taker);
    }
    if (written.holders.size() == takers.size() || ledger::is_safe(written, configurations))
      return true;
  }
  return false;
}

bool has_last_copy(NodeId node, const ledger::State& state) {
  const auto is_there = [&](NodeId id) {
    return state.is_worker(id) && state.roster.find(id) != nullptr;
  };
  for (const auto& [version, retained] : state.versions.retained) {
    if (state.kept.versions.contains(version)) continue;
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

fragments::NodeSet left_with_last_copies(const ledger::State& state) {
  fragments::NodeSet nodes;
  if (state.roster.members.size() < 2) return nodes;
  const auto is_member = [&](NodeId id) { return state.roster.find(id) != nullptr; };
  // With no such node, or too few members to bear a failure, there is nothing to wait for.
  const auto has_heir_beside = [&](NodeId holder) {
    return state.roster.members.size() > 2 && is_member(holder) &&
           std::ranges::any_of(*state.work.workers, [&](NodeId id) {
             return id != holder && !state.work.spared.contains(id);
           });
  };
  for (const auto& [version, retained] : state.versions.retained) {
    if (retained.pins > 0 || state.kept.versions.contains(version)) continue;
    const versions::Location location = retained.published->location();
    if (location.workers->size() == 1 && has_heir_beside(location.workers->front()))
      nodes.insert(location.workers->front());
    if (std::ranges::all_of(*location.workers, is_member)) continue;
    for (const NodeId owner : *location.workers) {
      const NodeId backup = location.backup_of(owner).value_or(owner);
      if (is_member(owner) != is_member(backup)) nodes.insert(is_member(owner) ? owner : backup);
    }
  }
  return nodes;
}

RemovalCheck::RemovalCheck(net::Rpc& rpc, ledger::Ledger& ledger, const Reports& reports)
    : rpc_(rpc), ledger_(ledger) {
  rpc.serve<AskRoom>([this, &reports](NodeId, const AskRoom& ask) {
    const ledger::State& state = ledger_.state();
    const auto has_reported = [&](NodeId node) { return reports.contains(node); };
    // A new leader hears from all that run within a moment.
    ledger_.wait_until(rpc_.env().now() + silence_limit(0),
                       [&] { return std::ranges::all_of(*state.work.workers, has_reported); });
    if (is_staying(ask.without, state) && state.roster.find(ask.without)->voter &&
        ledger::Safety(state).unreadable_bytes() > 0) {
      throw Error(Code::kConflict,
                  "some stored data cannot be read, and node {} may hold a part of it: first start "
                  "the other nodes, or put their folders back",
                  ask.without);
    }
    if (!have_disk_without(ask.without, state, reports) ||
        !can_recode_without(ask.without, state, reports)) {
      throw Error(Code::kConflict,
                  "the other nodes' disks are too full to take over from node {}: first add a "
                  "node, or make room",
                  ask.without);
    }
    return have_room_without(ask.without, state, reports);
  });
}

bool RemovalCheck::are_fragments_read_without(NodeId node) {
  const ledger::Roster& roster = ledger_.state().roster;
  const fragments::NodeSet staying = roster.voters_after(node);
  if (staying.contains(node) || largest_minority(staying.size()) > 0) return true;
  const uint64_t term = ledger_.consensus().term();
  if (!reading_ || reading_->term != term) reading_ = {term, {rpc_.env().random()}};
  net::Calls<Proofread> calls(rpc_);
  for (const NodeId voter : staying.list()) calls.add(voter, reading_->request);
  size_t awaited = calls.outstanding();
  const Time deadline = rpc_.env().now() + kProofreadPatience;
  while (const auto answer = calls.next(deadline)) awaited -= answer->reply.value_or(false);
  return awaited == 0;
}

void RemovalCheck::insist_on_room_without(NodeId node) {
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

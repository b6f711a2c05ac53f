#include "engine/lost_tiles.h"

#include "base/ranges.h"

namespace tidecp::engine {
namespace {

using partition::Placement;

RecoveryPlan make_plan(const Attempt& attempt, std::span<const NodeId> members,
                       const Placement& before, std::span<const HeldTiles> held) {
  RecoveryPlan plan;
  std::map<NodeId, TileLoads> by_owner;
  for (size_t i = 0; i < held.size(); ++i) {
    if (!held[i].own) continue;
    plan.survivors.insert(members[i]);
    by_owner[members[i]] = *held[i].own;
  }
  std::map<size_t, NodeId> claimed;
  for (size_t i = 0; i < held.size(); ++i) {
    if (!held[i].keeps_restored) continue;
    for (const Range range : held[i].restored) {
      const size_t tile = before.tile_at(range.first);
      if (!plan.survivors.contains(before.owner(tile))) claimed.try_emplace(tile, members[i]);
    }
  }
  const partition::Weights weights =
      locked(attempt.env(), [&]() LOCKED { return attempt.state().weights.current; });
  plan.edits =
      deal_lost(before, by_owner, *attempt.heirs, attempt.site.options.strategy, claimed, weights);
  const Placement after = before.edited(plan.edits);
  for (size_t i = 0; i < held.size(); ++i) {
    std::ranges::copy_if(held[i].replayed, std::back_inserter(plan.replayed),
                         [&](Range range) { return after.owner_at(range.first) == members[i]; });
  }
  std::ranges::sort(plan.replayed);
  return plan;
}

}  // namespace

RecoveryPlan plan_recovery(const Attempt& attempt, Team& team, const Placement& before,
                           const HeldTiles& held) {
  const std::vector<HeldTiles> all = team.gather(held);
  return team.agree(team.is_root() ? make_plan(attempt, team.members(), before, all)
                                   : RecoveryPlan());
}

partition::Edits deal_lost(const Placement& before, const std::map<NodeId, TileLoads>& survivors,
                           std::span<const NodeId> workers, partition::Strategy strategy,
                           const std::map<size_t, NodeId>& claimed,
                           const partition::Weights& weights) {
  fragments::NodeSet owners;
  for (size_t tile = 0; tile < before.size(); ++tile) owners.insert(before.owner(tile));
  // After a restart of every node each takes its own tiles, which were balanced by their loads.
  // But a node that had none must take its part, since the others may be near their memory limit.
  const bool resume = survivors.empty() && std::ranges::includes(owners.list(), workers);
  partition::Edits edits;
  std::vector<size_t> lost;
  for (size_t tile = 0; tile < before.size(); ++tile) {
    const NodeId owner = before.owner(tile);
    if (const auto claim = claimed.find(tile); claim != claimed.end()) {
      if (claim->second != owner) edits.push_back({before.range(tile).first, claim->second});
    } else if (resume ? !std::ranges::binary_search(workers, owner) : !survivors.contains(owner)) {
      lost.push_back(tile);
    }
  }
  if (lost.empty()) return edits;

  // A lost tile's load is unknown, so it is taken to be the mean of the others.
  TileLoads loads = in_tile_order(before, survivors);
  const partition::Load total = total_load(loads);
  const size_t known = std::max<size_t>(before.size() - lost.size() - claimed.size(), 1);
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    if (survivors.contains(before.owner(tile))) continue;
    loads[tile] = {static_cast<uint64_t>(total.stored) / known + 1, total.arriving / known};
  }
  const Placement held = before.edited(edits);
  const Placement dealt =
      held.edited(partition::assign_lost(held, loads, lost, workers, strategy, weights));

  // An owner's neighbouring tiles share a list of keys in the checkpoints, which whoever adopts one
  // must read whole. The tiles count alike, so each heir takes its number of them in a row.
  std::vector<NodeId> heirs(lost.size());
  std::ranges::transform(lost, heirs.begin(), [&](size_t tile) { return dealt.owner(tile); });
  std::ranges::sort(heirs);
  std::ranges::stable_sort(lost, {}, [&](size_t tile) { return before.owner(tile); });
  for (size_t i = 0; i < lost.size(); ++i) edits.push_back({before.range(lost[i]).first, heirs[i]});
  return edits;
}

}  // namespace tidecp::engine

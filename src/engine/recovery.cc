#include "engine/recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/ranges.h"
#include "engine/jobs/worker_state.h"
#include "engine/lost_rows.h"
#include "engine/replay.h"
#include "engine/save/deferral.h"
#include "engine/save/restore.h"
#include "engine/save/stretch.h"

namespace tidecp::engine {
namespace {

using partition::Placement;

constexpr uint32_t kSendingJob = UINT32_MAX;  // The rounds number theirs from 1.

struct Plan {
  fragments::NodeSet survivors;
  partition::Edits edits;
};

Plan plan_recovery(const Attempt& attempt, Team& team, const Placement& before,
                   const std::optional<Share>& kept) {
  const auto all = team.gather(kept ? std::optional(tile_loads(kept->store)) : std::nullopt);
  Plan plan;
  std::map<NodeId, TileLoads> by_owner;
  for (size_t seat = 0; seat < all.size(); ++seat) {
    const NodeId node = team.members()[seat];
    if (!all[seat]) continue;
    plan.survivors.insert(node);
    by_owner[node] = *all[seat];
  }
  if (team.is_root()) {
    plan.edits = deal_lost(before, by_owner, *attempt.heirs, attempt.site.options.strategy);
  }
  return team.agree(plan);
}

Share first_share(const Attempt& attempt, const Team& team) {
  Share share(attempt.settings, attempt.atom);
  share.placement =
      Shared(Placement::even(team.members(), attempt.site.options.first_tiles_per_node));
  share.store.recut(ranges_of(*share.placement, attempt.self()));
  share.model.summary.next_id = std::max(share.model.summary.next_id, least_new_id(attempt));
  return share;
}

std::vector<Range> lost_ranges(const Placement& placement, const fragments::NodeSet& survivors) {
  std::vector<Range> lost;
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    if (!survivors.contains(placement.owner(tile))) lost.push_back(placement.range(tile));
  }
  return lost;
}

// What the cells came to that were saved ahead of any version, if the save says.
std::optional<CellTotals> totals_saved_ahead(const Attempt& attempt, const ledger::Catalog& saved,
                                             const Share& share) {
  for (const ledger::Saved& one : saved.checkpoints | std::views::reverse) {
    const ledger::Checkpoint& checkpoint = one.checkpoint;
    if (checkpoint.writers.empty() && !checkpoint.is_sealed()) continue;
    if (checkpoint.through != share.through || checkpoint.window_start != share.window_start) break;
    return restore_totals(attempt, checkpoint);
  }
  return std::nullopt;
}

// Collective. A worker may have a new backup, and new holders of its coded rows. They get what they
// lack while the cells are restored. Rows that a refresh must solve again are not worth sending.
std::optional<Job<bool>> send_rows(const Attempt& attempt, const ledger::Published& latest,
                                   const fragments::NodeSet& survivors, const cp::Model& model) {
  if (!model.summary.accounts.trusted() || cp::is_inherited(model.summary)) return std::nullopt;
  return locked(attempt.env(), [&]() LOCKED {
    versions::Holder& holder = attempt.site.holder;
    if (survivors.contains(attempt.self())) {
      holder.coded().resume(attempt.row_code, attempt.heirs->size(),
                            {latest.version, latest.attempt, attempt.self()},
                            holder.find(latest.version, latest.attempt, attempt.self()), survivors);
    }
    const auto send = [rows = model.rows](const Attempt& same, Team& team) {
      send_ahead(same, team, rows);
      return true;
    };
    return Job<bool>(attempt, kSendingJob, send, Priority::kNormal);
  });
}

// Collective. The regions to restore before the first version.
OldPeriods::Needed needed_now(const Attempt& attempt, Team& team, const ledger::Catalog& saved,
                              const ledger::Region& adopted, bool any_is_lost, Share& share) {
  double is_deferring = share.old_periods.has_cold() ? 1 : 0;
  if (!any_is_lost) team.sum({&is_deferring, 1});
  if (!any_is_lost && is_deferring == 0) return {};
  const uint64_t warm = attempt.site.options.files.warm_stripes * team.size();
  const ledger::StripeNumber since = share.through - std::min(share.through, warm);
  return share.old_periods.defer_cold(team, adopted, std::min(since, saved.saved_through));
}

// Collective. Whether the cells pass the check without those that are deferred. If not, it restores
// those too. Fractions never pass, since each version needs the imprint of all cells.
bool may_defer(const Attempt& attempt, Team& team, const CellTotals& published,
               const ledger::Catalog& saved, Share& share) {
  if (!share.old_periods.has_cold()) return false;
  const auto counts =
      locked(attempt.env(), [&]() LOCKED { return attempt.state().batches.counts; });
  const auto passes = [&] {
    const CellTotals found = share.old_periods.total(team, share.store);
    return team.agree(!counts.inexact && have_same_cells(published, found, attempt.settings, {}));
  };
  if (passes()) return true;
  // A lost tile may have been the only one to get a late row, which only the replay has shown.
  const auto warmed = share.old_periods.defer_cold(team, {share.window(), {}}, saved.saved_through);
  const Restored restored =
      restore_cells(attempt, saved.checkpoints, warmed.regions, share.store.blank());
  for (const tensor::CellStore& cells : restored.by_region) share.store.join(cells);
  if (share.old_periods.has_cold() && passes()) return true;
  DeferredCells(attempt, share.old_periods.deferred(), share.store.blank()).give_to(share);
  share.old_periods.end_deferral();
  return false;
}

// Collective. Checks the cells before any version can rest on them.
void check_recovered(const Attempt& attempt, Team& team, const ledger::Figures& latest,
                     const ledger::Catalog& saved, bool ahead, Share& share) {
  std::optional<CellTotals> totals{
      {static_cast<int64_t>(latest.nonzeros), latest.cell_digest, latest.energy}};
  if (may_defer(attempt, team, *totals, saved, share)) return;
  share.old_periods.end_deferral();  // This recovery may have restored what the last deferred.
  if (ahead)
    totals = team.agree(team.is_root() ? totals_saved_ahead(attempt, saved, share) : totals);
  if (totals) check_cells(attempt, team, *totals, share.store);
  count_old_periods(attempt, team, share);
}

// Changes stay behind when their tile moves. The replay makes those of the lost tiles again, and
// one that counted twice would hide another that is missing.
void drop_changes_in(const ledger::Region& lost, const Attempt& attempt, Share& share) {
  const tensor::Cells changes = std::exchange(share.unchecked, {}).sum(attempt.settings);
  share.unchecked.push(changes.filter([&](const tensor::Block& block, size_t i) {
    const auto key_of = [&](int mode) { return changes.labels(mode)[block.index[mode][i]]; };
    return !lost.contains(cell_position(changes.modes(), attempt.atom, key_of), {});
  }));
}

// Collective.
bool any_lacks_files(const Attempt& attempt, Team& team, const Share& share) {
  double lacking = attempt.site.files.lacks_any(share.store.tiles()) ? 1 : 0;
  team.sum({&lacking, 1});
  return lacking > 0;
}

struct Times {
  Duration rows{};
  RestoreTimes cells;
};

// Each figure is that of the slowest member. All but the last overlap.
void report(std::span<const Times> members, Duration all) {
  if (members.empty()) return;
  Times most;
  for (const auto& [rows, cells] : members) {
    most = {std::max(most.rows, rows),
            {std::max(most.cells.files, cells.files), std::max(most.cells.bins, cells.bins),
             std::max(most.cells.all, cells.all)}};
  }
  spdlog::info(
      "rebuilt them: the rows after {:.2f} s, the files {:.2f}, the other bins {:.2f}, their "
      "changes {:.2f} and the log {:.2f}",
      to_seconds(most.rows), to_seconds(most.cells.files), to_seconds(most.cells.bins),
      to_seconds(most.cells.all), to_seconds(all));
}

}  // namespace

partition::Edits deal_lost(const Placement& before, const std::map<NodeId, TileLoads>& survivors,
                           std::span<const NodeId> workers, partition::Strategy strategy) {
  fragments::NodeSet owners;
  for (size_t tile = 0; tile < before.size(); ++tile) owners.insert(before.owner(tile));
  // After a restart of every node each takes its own tiles, which were balanced by their loads.
  // But a node that had none must take its part, since the others may be near their memory limit.
  const bool resume = survivors.empty() && std::ranges::includes(owners.list(), workers);
  std::vector<size_t> lost;
  for (size_t tile = 0; tile < before.size(); ++tile) {
    const NodeId owner = before.owner(tile);
    if (resume ? !std::ranges::binary_search(workers, owner) : !survivors.contains(owner)) {
      lost.push_back(tile);
    }
  }
  if (lost.empty()) return {};

  // A lost tile's load is unknown, so it is taken to be the mean of the others.
  TileLoads loads = in_tile_order(before, survivors);
  const partition::Load total = total_load(loads);
  const size_t known = std::max<size_t>(before.size() - lost.size(), 1);
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    if (survivors.contains(before.owner(tile))) continue;
    loads[tile] = {static_cast<uint64_t>(total.stored) / known + 1, total.arriving / known};
  }
  const Placement dealt =
      before.edited(partition::assign_lost(before, loads, lost, workers, strategy));

  // An owner's neighbouring tiles share a list of keys in the checkpoints, which whoever adopts one
  // must read whole. The tiles count alike, so each heir takes its number of them in a row.
  std::vector<NodeId> heirs(lost.size());
  std::ranges::transform(lost, heirs.begin(), [&](size_t tile) { return dealt.owner(tile); });
  std::ranges::sort(heirs);
  std::ranges::stable_sort(lost, {}, [&](size_t tile) { return before.owner(tile); });
  partition::Edits edits(lost.size());
  for (size_t i = 0; i < lost.size(); ++i) edits[i] = {before.range(lost[i]).first, heirs[i]};
  return edits;
}

Share recover(const Attempt& attempt, Team& team, const std::optional<ledger::Published>& latest,
              std::optional<Share> kept, const std::optional<Remembered>& remembered) {
  if (!latest) return first_share(attempt, team);
  const Plan plan = plan_recovery(attempt, team, *latest->placement, kept);
  const bool survived = kept.has_value();
  Share share = survived ? *std::move(kept) : Share(attempt.settings, attempt.atom);
  share.placement = Shared(latest->placement->edited(plan.edits));
  const std::vector<Range> owned = ranges_of(*share.placement, attempt.self());
  share.store.recut(owned);
  const std::vector<Range> lost = lost_ranges(*latest->placement, plan.survivors);
  const std::vector<Range> adopted = intersection(owned, lost);

  const auto saved = locked(attempt.env(), [&]() LOCKED {
    attempt.insist_on_current();
    const ledger::Catalog& catalog = attempt.state().catalog;
    if (team.is_root() && !lost.empty()) {
      spdlog::info("rebuilding {} lost tiles, with {} MB of log", lost.size(),
                   catalog.stripe_bytes >> 20);
    }
    return ledger::Catalog{catalog.checkpoints, catalog.saved_through, catalog.saved_window_start};
  });
  const bool ahead =
      locked(attempt.env(), [&]() LOCKED { return attempt.state().is_saved_ahead(); });
  share.through = std::max(latest->through, saved.newest().through);
  share.window_start = std::max(latest->figures.window_start, saved.newest().window_start);
  const Time started_at = attempt.env().now();
  const ModelRemains remains{saved.checkpoints[saved.model_place()].checkpoint, adopted,
                             survived ? std::optional(share.remembered()) : remembered,
                             plan.survivors.size() > 0};
  const OldPeriods::Needed needed =
      needed_now(attempt, team, saved, {share.window(), adopted}, !lost.empty(), share);
  Times took;
  std::optional<Job<bool>> sending;
  const auto restore = [&] {
    const Restored restored =
        restore_cells(attempt, saved.checkpoints, needed.regions, share.store.blank(), needed.busy);
    for (const tensor::CellStore& cells : restored.by_region) share.store.join(cells);
    took.cells = restored.took;
  };
  run_beside(attempt.env(), restore, [&](absl::FunctionRef<void()> await_store) {
    recover_model(attempt, team, *latest, remains, share);
    sending = send_rows(attempt, *latest, plan.survivors, share.model);
    took.rows = attempt.env().now() - started_at;
    if (lost.empty()) return;
    drop_changes_in({.ranges = lost}, attempt, share);
    for (const Stretch& stretch :
         stretches_to_replay(saved, share.through, share.checked_through)) {
      replay(attempt, team, stretch, lost, await_store, share);
    }
  });
  if (ahead) share.model = cp::distrust(share.model);
  check_recovered(attempt, team, latest->figures, saved, ahead, share);
  share.lacks_files = share.old_periods.has_cold() || any_lacks_files(attempt, team, share);
  if (!lost.empty()) report(team.gather(took), attempt.env().now() - started_at);
  if (sending) attempt.env().locked([&]() LOCKED { sending->take(attempt); });
  return share;
}

}  // namespace tidecp::engine

#include "engine/recovery.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/ranges.h"
#include "engine/jobs/worker_state.h"
#include "engine/lost_rows.h"
#include "engine/lost_tiles.h"
#include "engine/replay.h"
#include "engine/save/deferral.h"
#include "engine/save/restore.h"
#include "engine/save/stretch.h"

namespace tidecp::engine {
namespace {

using partition::Placement;

constexpr uint32_t kSendingJob = UINT32_MAX;  // The rounds number theirs from 1.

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

// Those of the changes that lie in the ranges, or else those that do not.
ChangeList changes_where(bool within, std::span<const Range> ranges, const ChangeList& all,
                         const Attempt& attempt) {
  const tensor::Cells changes = all.sum(attempt.settings);
  ChangeList some;
  some.push(changes.filter([&](const tensor::Block& block, size_t i) {
    const auto key_of = [&](int mode) { return changes.labels(mode)[block.index[mode][i]]; };
    return contains(ranges, cell_position(changes.modes(), attempt.atom, key_of)) == within;
  }));
  return some;
}

// The stripe after which a replay keeps its changes for the model.
ledger::StripeNumber changes_after(const Share& share) {
  return share.model.watch ? share.checked_through : share.through;
}

// Collective. An earlier recovery may have found another model, and so kept other changes than this
// one has yet to see. That takes a node's return with the only copy of some rows.
void distrust_unless_alike(Team& team, const Rebuilt& rebuilt, Share& share) {
  double unlike = !rebuilt.replayed.empty() && rebuilt.changes_after != changes_after(share);
  team.sum({&unlike, 1});
  if (unlike > 0 && share.model.watch) share.model = cp::distrust(share.model);
}

// The cells to go on from: what an earlier attempt has rebuilt, or else those of the share.
Rebuilt starting_point(const Attempt& attempt, Version version, const Share& share, bool survived,
                       std::optional<Rebuilt> earlier) {
  const Rebuilt::Basis basis =
      locked(attempt.env(), [&]() LOCKED { return Rebuilt::basis_of(attempt.state()); });
  if (earlier && earlier->basis == basis && earlier->version == version &&
      earlier->has_own_tiles == survived && !attempt.is_spared()) {
    return *std::move(earlier);
  }
  return {basis, version, survived, attempt.number, attempt.heirs, share.store, share.old_periods};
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

Share recover(const Attempt& attempt, Team& team, const std::optional<ledger::Published>& latest,
              Remains remains, absl::FunctionRef<void(Rebuilt)> keep) {
  if (!latest) return first_share(attempt, team);
  const bool survived = remains.share.has_value();
  Share share = survived ? *std::move(remains.share) : Share(attempt.settings, attempt.atom);
  if (!survived) share.old_periods.recall(remains.old_periods);
  Rebuilt rebuilt =
      starting_point(attempt, latest->version, share, survived, std::move(remains.rebuilt));
  const RecoveryPlan plan = plan_recovery(
      attempt, team, *latest->placement,
      {survived ? std::optional(tile_loads(share.store)) : std::nullopt, rebuilt.restored,
       rebuilt.replayed, std::ranges::includes(*rebuilt.heirs, *attempt.heirs)});
  share.placement = Shared(latest->placement->edited(plan.edits));
  const std::vector<Range> owned = ranges_of(*share.placement, attempt.self());
  const std::vector<Range> lost = lost_ranges(*latest->placement, plan.survivors);
  const std::vector<Range> unreplayed = difference(lost, plan.replayed);
  const std::vector<Range> adopted = intersection(owned, lost);
  const std::vector<Range> unrestored = difference(adopted, rebuilt.restored);
  share.store = rebuilt.store;
  share.store.recut(owned);
  share.old_periods = rebuilt.old_periods;
  share.old_periods.keep_within(owned);
  rebuilt.attempt = attempt.number;
  rebuilt.heirs = attempt.heirs;
  rebuilt.restored = adopted;
  rebuilt.replayed = intersection(rebuilt.replayed, owned);
  rebuilt.changes = changes_where(true, rebuilt.replayed, rebuilt.changes, attempt);
  rebuilt.store = share.store.blank();

  const auto [saved, ahead] = locked(attempt.env(), [&]() LOCKED {
    attempt.insist_on_current();
    const ledger::Catalog& catalog = attempt.state().catalog;
    if (team.is_root() && !lost.empty()) {
      spdlog::info("rebuilding {} lost tiles, with {} MB of log", unreplayed.size(),
                   catalog.stripe_bytes >> 20);
    }
    return std::pair(
        ledger::Catalog{catalog.checkpoints, catalog.saved_through, catalog.saved_window_start},
        attempt.state().is_saved_ahead());
  });
  // A lone worker outlives no failure, and a load needs the memory.
  const auto keep_cells = [&, is_worth_it = team.size() > 1 && !lost.empty() && !ahead] {
    if (!is_worth_it) return;
    Rebuilt now = rebuilt;
    now.store = share.store;
    now.old_periods = share.old_periods;
    keep(std::move(now));
  };
  share.through = std::max(latest->through, saved.newest().through);
  share.window_start = std::max(latest->figures.window_start, saved.newest().window_start);
  const Time started_at = attempt.env().now();
  const ModelRemains model{saved.checkpoints[saved.model_place()].checkpoint, adopted,
                           survived ? share.remembered() : remains.remembered,
                           plan.survivors.size() > 0};
  const OldPeriods::Needed needed =
      needed_now(attempt, team, saved, {share.window(), unrestored}, !lost.empty(), share);
  // Changes stay behind when their tile moves. The replay makes those of the lost tiles again, and
  // one that counted twice would hide another that is missing.
  ChangeList own_changes = std::exchange(share.unchecked, rebuilt.changes);
  Times took;
  std::optional<Job<bool>> sending;
  const auto restore = [&, &saved = saved] {
    const Restored restored =
        restore_cells(attempt, saved.checkpoints, needed.regions, share.store.blank(), needed.busy);
    for (const tensor::CellStore& cells : restored.by_region) share.store.join(cells);
    took.cells = restored.took;
    keep_cells();
  };
  run_beside(attempt.env(), restore, [&, &saved = saved](absl::FunctionRef<void()> await_store) {
    recover_model(attempt, team, *latest, model, share);
    if (!plan.replayed.empty()) distrust_unless_alike(team, rebuilt, share);
    sending = send_rows(attempt, *latest, plan.survivors, share.model);
    took.rows = attempt.env().now() - started_at;
    if (!lost.empty()) own_changes = changes_where(false, lost, own_changes, attempt);
    if (unreplayed.empty()) return;
    for (const Stretch& stretch :
         stretches_to_replay(saved, share.through, share.checked_through)) {
      replay(attempt, team, stretch, unreplayed, await_store, share);
    }
  });
  // If the changes are of two models, the next recovery must find them unlike.
  const bool is_mixed = !rebuilt.replayed.empty() && rebuilt.changes_after != changes_after(share);
  rebuilt.changes_after = is_mixed ? UINT64_MAX : changes_after(share);
  rebuilt.replayed = adopted;
  rebuilt.changes = std::exchange(share.unchecked, std::move(own_changes));
  share.unchecked.append(rebuilt.changes);
  keep_cells();
  if (ahead) share.model = cp::distrust(share.model);
  check_recovered(attempt, team, latest->figures, saved, ahead, share);
  keep_cells();
  share.lacks_files = share.old_periods.has_cold() || any_lacks_files(attempt, team, share);
  if (!lost.empty()) report(team.gather(took), attempt.env().now() - started_at);
  if (sending) attempt.env().locked([&]() LOCKED { sending->take(attempt); });
  return share;
}

}  // namespace tidecp::engine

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

constexpr size_t kMostGuessedPeriods = 2;  // At a time.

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
  const auto passes_with = [&](const std::vector<ledger::Region>& warmed) {
    const Restored restored =
        restore_cells(attempt, saved.checkpoints, warmed, share.store.blank());
    for (const tensor::CellStore& cells : restored.by_region) share.store.join(cells);
    return share.old_periods.has_cold() && passes();
  };
  if (passes_with(
          share.old_periods.defer_cold(team, {share.window(), {}}, saved.saved_through).regions)) {
    return true;
  }
  // A save since the last count may have taken in that row. It was likeliest for a recent period.
  for (size_t count = 1; count <= kMostGuessedPeriods && share.old_periods.has_cold(); count *= 2) {
    if (passes_with(share.old_periods.warm_newest(count))) return true;
  }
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

// One member's part in a recovery. Its steps are collective. It borrows all but the remains.
class Recovery {
 public:
  Recovery(const Attempt& attempt, Team& team, const ledger::Published& latest, Remains remains,
           absl::FunctionRef<void(Rebuilt)> keep);

  Share run() &&;

 private:
  Rebuilt starting_point(std::optional<Rebuilt> earlier) const;
  void deal_tiles();
  void read_catalog();
  void restore(const OldPeriods::Needed& needed);
  void recover_rows();
  void replay_log(absl::FunctionRef<void()> await_store);
  void keep_cells() const;

  const Attempt& attempt_;
  Team& team_;
  const ledger::Published& latest_;
  const absl::FunctionRef<void(Rebuilt)> keep_;
  const bool survived_;
  Share share_;
  const std::optional<Remembered> remembered_;
  Rebuilt rebuilt_;  // Once the tiles are dealt, the share has its cells.

  RecoveryPlan plan_;
  std::vector<Range> lost_;        // The tiles of all that have not kept their share.
  std::vector<Range> unreplayed_;  // Those of them that no earlier attempt has rebuilt.
  std::vector<Range> adopted_;     // The lost tiles that this member takes,
  std::vector<Range> unrestored_;  // and those of them that it has no cells of.

  ledger::Catalog saved_;  // Without its stripes.
  bool is_saved_ahead_ = false;
  std::optional<Job<bool>> sending_;
  Times took_;
};

Recovery::Recovery(const Attempt& attempt, Team& team, const ledger::Published& latest,
                   Remains remains, absl::FunctionRef<void(Rebuilt)> keep)
    : attempt_(attempt),
      team_(team),
      latest_(latest),
      keep_(keep),
      survived_(remains.share.has_value()),
      share_(survived_ ? *std::move(remains.share) : Share(attempt.settings, attempt.atom)),
      remembered_(survived_ ? share_.remembered() : std::move(remains.remembered)),
      rebuilt_(starting_point(std::move(remains.rebuilt))) {
  if (!survived_ && rebuilt_.attempt == attempt.number)
    rebuilt_.old_periods.recall(remains.old_periods);
}

// What an earlier attempt has rebuilt, or else the cells of the share.
Rebuilt Recovery::starting_point(std::optional<Rebuilt> earlier) const {
  const Rebuilt::Basis basis =
      locked(attempt_.env(), [this]() LOCKED { return Rebuilt::basis_of(attempt_.state()); });
  if (earlier && earlier->basis == basis && earlier->version == latest_.version &&
      earlier->has_own_tiles == survived_ && !attempt_.is_spared()) {
    return *std::move(earlier);
  }
  return {basis,          latest_.version, survived_,         attempt_.number,
          attempt_.heirs, share_.store,    share_.old_periods};
}

void Recovery::deal_tiles() {
  plan_ = plan_recovery(
      attempt_, team_, *latest_.placement,
      {survived_ ? std::optional(tile_loads(share_.store)) : std::nullopt, rebuilt_.restored,
       rebuilt_.replayed, std::ranges::includes(*rebuilt_.heirs, *attempt_.heirs)});
  share_.placement = Shared(latest_.placement->edited(plan_.edits));
  const std::vector<Range> owned = ranges_of(*share_.placement, attempt_.self());
  lost_ = lost_ranges(*latest_.placement, plan_.survivors);
  unreplayed_ = difference(lost_, plan_.replayed);
  adopted_ = intersection(owned, lost_);
  unrestored_ = difference(adopted_, rebuilt_.restored);

  share_.store =
      std::exchange(rebuilt_.store, tensor::CellStore(share_.store.modes(), share_.store.values()));
  share_.store.recut(owned);
  share_.old_periods = rebuilt_.old_periods;
  share_.old_periods.keep_within(owned);
  rebuilt_.attempt = attempt_.number;
  rebuilt_.heirs = attempt_.heirs;
  rebuilt_.restored = adopted_;
  rebuilt_.replayed = intersection(rebuilt_.replayed, owned);
  rebuilt_.changes = changes_where(true, rebuilt_.replayed, rebuilt_.changes, attempt_);
}

void Recovery::read_catalog() {
  attempt_.env().locked([this]() LOCKED {
    attempt_.insist_on_current();
    const ledger::Catalog& catalog = attempt_.state().catalog;
    if (team_.is_root() && !lost_.empty()) {
      spdlog::info("rebuilding {} lost tiles, with {} MB of log", unreplayed_.size(),
                   catalog.stripe_bytes >> 20);
    }
    saved_ = {catalog.checkpoints, catalog.saved_through, catalog.saved_window_start};
    is_saved_ahead_ = attempt_.state().is_saved_ahead();
  });
  share_.through = std::max(latest_.through, saved_.newest().through);
  share_.window_start = std::max(latest_.figures.window_start, saved_.newest().window_start);
}

// A lone worker outlives no failure, and a load needs the memory.
void Recovery::keep_cells() const {
  if (team_.size() == 1 || lost_.empty() || is_saved_ahead_) return;
  Rebuilt now = rebuilt_;
  now.store = share_.store;
  now.old_periods = share_.old_periods;
  keep_(std::move(now));
}

void Recovery::restore(const OldPeriods::Needed& needed) {
  const Restored restored = restore_cells(attempt_, saved_.checkpoints, needed.regions,
                                          share_.store.blank(), needed.busy);
  for (const tensor::CellStore& cells : restored.by_region) share_.store.join(cells);
  took_.cells = restored.took;
  keep_cells();
}

void Recovery::recover_rows() {
  recover_model(attempt_, team_, latest_,
                {saved_.checkpoints[saved_.model_place()].checkpoint, adopted_, remembered_,
                 plan_.survivors.size() > 0},
                share_);
  // An earlier attempt may have found another model, and so kept other changes than this one has
  // yet to see. That takes a node's return with the only copy of some rows.
  if (!plan_.replayed.empty()) {
    double unlike = rebuilt_.has_other_changes(changes_after(share_)) ? 1 : 0;
    team_.sum({&unlike, 1});
    if (unlike > 0 && share_.model.watch) share_.model = cp::distrust(share_.model);
  }
  sending_ = send_rows(attempt_, latest_, plan_.survivors, share_.model);
}

// Changes stay behind when their tile moves. The replay makes those of the lost tiles again, and
// one that counted twice would hide another that is missing.
void Recovery::replay_log(absl::FunctionRef<void()> await_store) {
  if (lost_.empty()) return;
  ChangeList own =
      changes_where(false, lost_, std::exchange(share_.unchecked, rebuilt_.changes), attempt_);
  if (!unreplayed_.empty()) {
    for (const Stretch& stretch :
         stretches_to_replay(saved_, share_.through, share_.checked_through))
      replay(attempt_, team_, stretch, unreplayed_, await_store, share_);
  }
  await_store();
  const ledger::StripeNumber after = changes_after(share_);
  rebuilt_.changes_after = rebuilt_.has_other_changes(after) ? std::nullopt : std::optional(after);
  rebuilt_.replayed = adopted_;
  rebuilt_.changes = std::exchange(share_.unchecked, std::move(own));
  share_.unchecked.append(rebuilt_.changes);
  keep_cells();
}

Share Recovery::run() && {
  Env& env = attempt_.env();
  deal_tiles();
  read_catalog();
  const Time started_at = env.now();
  const OldPeriods::Needed needed =
      needed_now(attempt_, team_, saved_, {share_.window(), unrestored_}, !lost_.empty(), share_);
  run_beside(
      env, [&] { restore(needed); },
      [&](absl::FunctionRef<void()> await_store) {
        recover_rows();
        took_.rows = env.now() - started_at;
        replay_log(await_store);
      });
  if (is_saved_ahead_) share_.model = cp::distrust(share_.model);
  check_recovered(attempt_, team_, latest_.figures, saved_, is_saved_ahead_, share_);
  keep_cells();
  share_.lacks_files = share_.old_periods.has_cold() || any_lacks_files(attempt_, team_, share_);
  if (!lost_.empty()) report(team_.gather(took_), env.now() - started_at);
  if (sending_) env.locked([this]() LOCKED { sending_->take(attempt_); });
  return std::move(share_);
}

}  // namespace

Share recover(const Attempt& attempt, Team& team, const std::optional<ledger::Published>& latest,
              Remains remains, absl::FunctionRef<void(Rebuilt)> keep) {
  if (!latest) return first_share(attempt, team);
  return Recovery(attempt, team, *latest, std::move(remains), keep).run();
}

}  // namespace tidecp::engine

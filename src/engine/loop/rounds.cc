#include "engine/loop/rounds.h"

#include "cp/gate.h"
#include "cp/update/waiting.h"
#include "engine/attempt/delivery.h"
#include "engine/save/deferral.h"

namespace tidecp::engine {
namespace {

// Merging runs may rewrite this many cells for each that a round changed.
constexpr size_t kCompactionRatio = 10;

constexpr Duration kLogPatience = 2s;

void tally_store(const Share& share, Tally& tally) {
  const TileLoads loads = tile_loads(share.store);
  tally.load = total_load(loads);
  tally.tiles = loads.size();
  tally.unsealed = share.store.unsealed();
  tally.cells = CellTotals::of(share.store) + share.old_periods.deferred_totals();
  for (const partition::TileLoad& load : loads) {
    tally.largest_tile.stored = std::max<double>(tally.largest_tile.stored, load.stored);
    tally.largest_tile.arriving = std::max(tally.largest_tile.arriving, load.arriving);
  }
}

void note_evenness(std::span<const Tally> tallies, partition::Evenness& evenness) {
  std::vector<uint64_t> arrived(tallies.size());
  std::ranges::transform(tallies, arrived.begin(), &Tally::arrived);
  evenness.add_round(arrived);
}

}  // namespace

Rounds::Rounds(const Attempt& attempt, net::PeerTeam& team, Progress& progress, Share share)
    : shop_{attempt, team, progress, std::move(share)} {}

void Rounds::run() {
  note_share();
  const std::vector<double> paces =
      team_.gather(locked(env_, [&] { return progress_.stream_pace; }));
  if (team_.is_root())
    env_.locked([&] { shop_.conductor.recall_stream_pace(std::ranges::max(paces)); });
  for (bool first = true;; first = false) {
    take(team_.agree(team_.is_root() ? locked(env_, [&] { return await_step(); }) : Step()), first);
  }
}

Step Rounds::await_step() {
  for (;;) {
    for (JobKind* kind : kinds_) kind->collect();
    attempt_.insist_on_current();  // A newer attempt may have dropped the stripes after the share.
    Situation now{.share = share_, .unpublished = unpublished_};
    for (JobKind* kind : kinds_) kind->describe(now);
    const std::optional<Step> step = shop_.conductor.decide(now);
    team_.note_idle();
    if (step) return *step;
    attempt_.site.ledger.consensus().changed().wait(env_.now() + 100ms);
  }
}

void Rounds::take(const Step& step, bool is_first) {
  const Time started_at = env_.now();
  const Duration waited_before = locked(env_, [&] {
    for (JobKind* kind : kinds_) kind->collect();
    // The root has moved on to this version, so the one before it is published.
    std::erase_if(progress_.staged,
                  [&](const auto& staged) { return staged.first.first + 1 < step.version; });
    return team_.waited();
  });

  const bool has_round = step.through > share_.through;
  bool changed = is_first || has_round;
  Tally tally;
  for (JobKind* kind : kinds_) changed |= kind->before_round(step);
  const size_t pieces = has_round ? absorb(step, tally) : 0;
  for (JobKind* kind : kinds_) changed |= kind->after_round(step);
  changed |= refreshes_.check_gate(step.check, mix(step.through));

  if (shop_.gate_closed() || pieces > 0) refreshes_.set_priority(tally.arrived);
  if (changed && !shop_.gate_closed()) stage(step.version);
  tally_store(share_, tally);
  note_share();
  std::vector<Tally> tallies = team_.gather(tally);
  env_.locked([&] {
    const Duration took = env_.now() - started_at;
    progress_.round_time += took;
    progress_.busy_time += took - (team_.waited() - waited_before);
    progress_.stream_pace = step.stream_pace;
    if (!refreshes_.is_running() || step.finish_refresh) progress_.refreshing_since.reset();
    if (refreshes_.is_running() && !progress_.refreshing_since)
      progress_.refreshing_since = started_at;
    if (!team_.is_root()) return;
    note_evenness(tallies, progress_.evenness);
    shop_.conductor.note(step, std::move(tallies));
    if (changed || unpublished_) unpublished_ = !shop_.conductor.publish(share_);
  });

  if (share_.store.compact(kCompactionRatio * pieces) > 0) keep(step.version);
}

void Rounds::note_share() {
  const uint64_t stored_bytes = share_.store.bytes() + share_.model.rows.bytes();
  const size_t dead_labels = dead_labels_.count(share_);
  env_.locked([&] {
    progress_.gate_closed = shop_.gate_closed();
    progress_.refresh_presses = refreshes_.is_expiring() || cp::sweep_presses(share_.model.summary);
    progress_.awaits_search = cp::is_inherited(share_.model.summary);
    progress_.stored_through = share_.through;
    progress_.stored_cells = share_.store.nonzeros();
    progress_.stored_bytes = stored_bytes;
    progress_.stored_labels = share_.store.label_count();
    progress_.dead_labels = dead_labels;
    if (!progress_.gate_closed || progress_.awaits_search)
      progress_.staged_labels = progress_.stored_labels;
  });
}

// A round: entries go to their tiles and become changes, and the changes update the model.
size_t Rounds::absorb(const Step& step, Tally& tally) {
  std::vector<Fetched> stripes = locked(
      env_, [&] { return fetch_own_stripes(attempt_, team_, share_.through, step.through); });
  uint64_t routed = 0;
  for (const Fetched& fetched : stripes) routed += fetched.stripe->entries;
  // No recovery in a load is quick, and a load needs the disk.
  std::vector<tensor::Entries> entries =
      deliver_round(attempt_, team_, std::exchange(stripes, {}), share_.placement,
                    share_.window_start, /*is_logged=*/!step.cells_only);

  for (const tensor::Entries& part : entries) {
    tally.arrived += part.size();
    tally.newest_time = std::max(tally.newest_time, std::ranges::max(part.keys.back()));
  }
  tensor::Cells changes = apply_entries(attempt_, entries, step.through, share_);
  for (JobKind* kind : kinds_) kind->note_entries(entries);
  entries = {};
  // A large tensor leaves it to the flushes to read old cells.
  std::optional<tensor::Cells> all;
  if (!share_.lacks_files && !cp::may_lag(shop_.context(), share_.model))
    all = share_.store.cells();
  const cp::Accounts before = share_.model.summary.accounts;
  share_.model = step.cells_only || !before.trusted()
                     ? cp::distrust(share_.model)
                     : cp::absorb(shop_.context(), share_.model, changes, all ? &*all : nullptr);
  // The model of a running refresh will take these changes in, and a new doubt would void it.
  if (!before.trusted() && refreshes_.is_running())
    share_.model.summary.accounts.now.doubts = before.now.doubts;
  if (step.cells_only) uncache_stripes(attempt_, share_.through, step.through);
  share_.through = step.through;

  for (JobKind* kind : kinds_) kind->note_changes(changes);
  env_.locked([&] {
    ++progress_.rounds;
    progress_.entries_applied += tally.arrived;
    progress_.entries_routed += routed;
  });
  return changes.pieces();
}

// Collective. Puts the rows on two nodes and their fragments on the others, and keeps the share to
// fall back on should this version be published.
void Rounds::stage(Version version) {
  keep(version);
  attempt_.site.holder.coded().stage(team_, attempt_.row_code, version, share_.model.rows);
  env_.locked([&] {
    const cp::Summary& summary = share_.model.summary;
    ModelLog::Entry entry{{version, attempt_.number, share_.through, cp::describe(summary).fit}};
    entry.rows = share_.model.rows;
    if (team_.is_root()) entry.rest = share_.remembered();
    const bool log_keeps_pace = attempt_.site.model_log.await_written(env_.now());
    attempt_.site.model_log.add(std::move(entry));
    attempt_.site.holder.stage(version, attempt_.number, share_.model.rows, attempt_.backup(),
                               [&] { return attempt_.abandoned() || team_.abandoned(); });
    // Only the log brings these rows and their components' ids through a crash of all that hold
    // them. One disk that hangs must not stop a whole team, though.
    if (attempt_.backup() || attempt_.is_spared()) {
      if (log_keeps_pace) attempt_.site.model_log.await_written(env_.now() + kLogPatience);
      return;
    }
    while (!attempt_.site.model_log.await_written(env_.now() + 100ms)) attempt_.insist_on_current();
  });
}

void Rounds::keep(Version version) {
  auto snapshot = std::make_shared<const Share>(share_);
  env_.locked([&] { progress_.staged[{version, attempt_.number}].swap(snapshot); });
}

}  // namespace tidecp::engine

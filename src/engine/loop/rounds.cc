#include "engine/loop/rounds.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/ranges.h"
#include "cp/gate.h"
#include "cp/update/mend.h"
#include "engine/attempt/delivery.h"
#include "engine/save/checkpoint.h"

namespace tidecp::engine {
namespace {

// Merging runs may rewrite this many cells for each that a round changed.
constexpr size_t kCompactionRatio = 10;

constexpr Duration kLogPatience = 2s;

// Dead labels are counted anew once the cells have changed by this share.
constexpr double kRecountAfter = 1.0 / 32;
constexpr double kLeastDeadShare = 1.0 / 16;  // Fewer are not worth shedding, and count as live.

void tally_store(const Share& share, bool is_root, Tally& tally) {
  const TileLoads loads = tile_loads(share.store);
  tally.load = total_load(loads);
  tally.tiles = loads.size();
  tally.cells = CellTotals::of(share.store);
  if (share.arrears) tally.cells = tally.cells + share.arrears->correction(is_root);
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

void send_ahead(const Attempt& attempt, Team& team, const factors::Rows& rows) {
  if (attempt.heirs->size() == 1) return;
  if (const std::optional<NodeId> backup = attempt.backup()) {
    attempt.env().locked([&] {
      attempt.site.holder.send_ahead(attempt.number, rows, *backup,
                                     [&] { return attempt.abandoned(); });
    });
  }
  team.gather(true);  // The root's job ends last.
}

Rounds::Rounds(const Attempt& attempt, net::PeerTeam& team, Progress& progress, Share share)
    : attempt_(attempt),
      env_(attempt.env()),
      team_(team),
      progress_(progress),
      share_(std::move(share)),
      conductor_(attempt) {}

void Rounds::run() {
  share_.model.forgot_early = !share_.store.cells().empty();
  adopt_new_tiles();
  for (bool first = true;; first = false) {
    const Step step =
        team_.agree(team_.is_root() ? locked(env_, [&] { return await_step(); }) : Step());
    if (((step.replay_refresh || step.finish_refresh) && !refresh_) ||
        (step.finish_flush && !flush_ && !step.start_flush) ||
        (step.finish_rebalance && !rebalance_) || (step.finish_arrears && !arrears_)) {
      throw Error(Code::kCorrupt, "the root would finish a job that was not started");
    }
    const Time started_at = env_.now();
    const Duration waited_before = locked(env_, [&] {
      start_jobs(step);
      return team_.waited();
    });

    bool changed = first || step.show_findings || step.reading || step.finish_refresh ||
                   step.through > share_.through;
    Tally tally;
    if (step.open_window) changed |= open_window(step.version - 1);
    if (step.finish_arrears) changed |= finish_arrears();
    if (step.start_arrears && share_.arrears) start_arrears();
    if (step.start_flush) start_flush();
    if (step.finish_flush) changed |= finish_flush();
    if (step.reading) cp::correct(share_.model.summary, *step.reading);
    if (step.replay_refresh) replay_refresh(mix(step.through));
    if (step.finish_refresh) finish_refresh();
    if (step.window_check) changed |= move_window(*step.window_check, step.version);
    if (step.start_refresh) start_refresh(*step.start_refresh, step.in_full);
    if (!step.spread.empty()) spread_heavy_sources(step.spread);
    const size_t pieces = step.through > share_.through ? absorb(step, tally) : 0;
    if (step.finish_rebalance) changed |= finish_rebalance();
    if (step.start_rebalance) start_rebalance(*step.start_rebalance);
    if (changed) mend_rows();
    changed |= check_gate(step.check, mix(step.through));

    const bool closed = cp::need(share_.model.summary) == cp::Need::kRefreshNow;
    if (closed || pieces > 0) set_refresh_priority(tally.arrived);
    if (changed && !closed) stage(step.version);
    tally_store(share_, team_.is_root(), tally);
    const uint64_t stored_bytes = share_.store.bytes() + share_.model.rows.bytes();
    count_dead_labels();
    std::vector<Tally> tallies = team_.gather(tally);
    env_.locked([&] {
      const Duration took = env_.now() - started_at;
      progress_.round_time += took;
      progress_.busy_time += took - (team_.waited() - waited_before);
      progress_.gate_closed = closed;
      progress_.stored_through = share_.through;
      progress_.stored_cells = share_.store.nonzeros();
      progress_.stored_bytes = stored_bytes;
      progress_.stored_labels = share_.store.label_count();
      progress_.dead_labels = dead_labels_;
      if (!closed) progress_.staged_labels = progress_.stored_labels;
      if (!refresh_ || step.finish_refresh) progress_.refreshing_since.reset();
      if (refresh_ && !progress_.refreshing_since) progress_.refreshing_since = started_at;
      if (!team_.is_root()) return;
      note_evenness(tallies, progress_.evenness);
      conductor_.note(step, std::move(tallies));
      if (changed || unpublished_) unpublished_ = !conductor_.publish(share_);
    });

    if (share_.store.compact(kCompactionRatio * pieces) > 0) keep(step.version);
  }
}

Step Rounds::await_step() {
  for (;;) {
    collect_jobs();
    attempt_.insist_on_current();  // A newer attempt may have dropped the stripes after the share.
    const bool verify = progress_.verifying && progress_.verifying->version == 0 && !verify_;
    std::optional<Step> step = conductor_.decide({
        .share = share_,
        .unpublished = unpublished_,
        .refreshing = refresh_.has_value(),
        .expiring = expiry_ != nullptr,
        .sweeping = refresh_ && *sweeping_,
        .refresh_done = refresh_ && refresh_->done(),
        .refresh_has_model = refresh_ && refresh_->result() && refresh_->result()->model,
        .reading = std::exchange(*reading_, {}),
        .flushing = flush_.has_value(),
        .flush_done = flush_ && flush_->done(),
        .rebalance_done = rebalance_ && rebalance_->done(),
        .checkpointing = checkpoint_.has_value(),
        .reading_arrears = arrears_.has_value(),
        .arrears_done = arrears_ && arrears_->done(),
        .surveys = surveys_.state(),
        .verify_seed = verify ? std::optional(progress_.verifying->seed) : std::nullopt,
    });
    team_.note_idle();
    if (step) return *step;
    attempt_.site.ledger.consensus().changed().wait(env_.now() + 100ms);
  }
}

void Rounds::collect_jobs() {
  if (checkpoint_ && checkpoint_->done()) {
    const bool recorded = checkpoint_->take(attempt_);
    conductor_.note_checkpoint(recorded, std::exchange(checkpoint_, {})->took());
    if (recorded) ++progress_.checkpoints;
  }
  if (surveys_.collect(attempt_)) conductor_.note_unfinished_survey();
  if (verify_ && verify_->done()) {
    const cp::Verification result = std::exchange(verify_, {})->take(attempt_);
    if (team_.is_root() && progress_.verifying) progress_.verifying->result = result;
    attempt_.wake();
  }
}

void Rounds::start_jobs(const Step& step) {
  collect_jobs();
  // The root has moved on to this version, so the one before it is published.
  std::erase_if(progress_.staged,
                [&](const auto& staged) { return staged.first.first + 1 < step.version; });
  if (step.start_checkpoint) {
    checkpoint_.emplace(attempt_, ++jobs_started_,
                        [share = share_, version = step.version - 1, model = step.save_model](
                            const Attempt& attempt, Team& team) mutable {
                          return write_checkpoints(attempt, team, std::move(share), version, model);
                        });
  }
  if (step.start_survey.any()) surveys_.start(attempt_, ++jobs_started_, step.start_survey, share_);
  if (step.start_verify) {
    if (team_.is_root() && progress_.verifying) {
      progress_.verifying->version = step.version - 1;
      progress_.verifying->reported_fit = cp::fit(share_.model.summary);
    }
    const auto verify = [share = share_, seed = *step.start_verify](const Attempt& attempt,
                                                                    Team& team) {
      return cp::verify(attempt.context(team, *share.placement), share.model, share.store.cells(),
                        {}, seed);
    };
    verify_.emplace(attempt_, ++jobs_started_, verify);
  }
}

void Rounds::start_arrears() {
  auto read = [arrears = *share_.arrears, store = share_.store.blank()](const Attempt& attempt,
                                                                        Team& team) {
    std::vector<Arrears::Payment> payments = arrears.read_some(attempt, store);
    team.gather(true);  // So that the root is the last to be done.
    return payments;
  };
  env_.locked([&] { arrears_.emplace(attempt_, ++jobs_started_, std::move(read)); });
}

// Returns whether all are paid. That takes a new version, whose cells can be read.
bool Rounds::finish_arrears() {
  const auto payments = locked(env_, [&] { return std::exchange(arrears_, {})->take(attempt_); });
  share_.arrears->accept(payments, share_.store);
  if (!share_.arrears->audit(attempt_, team_, share_.store)) return false;
  share_.arrears.reset();
  adopt_new_tiles();
  if (team_.is_root()) spdlog::info("all bins of the lost tiles are back");
  return true;
}

void Rounds::spread_heavy_sources(const partition::Edits& edits) {
  const Time started_at = env_.now();
  if (team_.is_root()) spdlog::debug("spreading heavy sources by {} edits", edits.size());
  const uint64_t sent_bytes = spread(team_, edits, share_);
  if (hand_over_) hand_over_->note_spread(edits);
  env_.locked([&] {
    progress_.moved_bytes += sent_bytes;
    conductor_.note_spread(env_.now() - started_at);
  });
}

// A round: entries go to their tiles and become changes, and the changes update the model.
size_t Rounds::absorb(const Step& step, Tally& tally) {
  const partition::Placement& placement = *share_.placement;
  const auto owner = [&](Position position) { return team_.seat_of(placement.owner_at(position)); };
  const auto fetch = [&] {
    return fetch_own_stripes(attempt_, team_, share_.through, step.through);
  };
  Delivery delivery = deliver(team_, locked(env_, fetch), share_.window_start, attempt_.atom,
                              team_.size() == 1 ? std::nullopt : std::optional<SeatAt>(owner));

  for (const tensor::Entries& part : delivery.entries) {
    tally.arrived += part.size();
    tally.newest_time = std::max(tally.newest_time, std::ranges::max(part.keys.back()));
  }
  if (share_.arrears) share_.arrears->pay_for(attempt_, delivery.entries, share_.store);
  tensor::Cells changes = share_.store.apply(delivery.entries, step.through);
  if (hand_over_) hand_over_->note_round(std::move(delivery.entries));
  delivery.entries = {};
  share_.model = step.cells_only || !share_.model.summary.accounts.trusted()
                     ? cp::distrust(share_.model)
                     : cp::absorb(attempt_.context(team_, placement), share_.model, changes);
  if (step.cells_only) uncache_stripes(attempt_, share_.through, step.through);
  share_.through = step.through;

  const size_t pieces = changes.pieces();
  if (attempt_.settings.schema.is_flows()) surveys_.note_changes(changes);
  if (refresh_) {
    missed_.push(changes);
    unchecked_.push(changes);
  }
  share_.recent.push(std::move(changes));
  // Only a probe reads them, and the next refresh will be a full one.
  const cp::Summary& summary = share_.model.summary;
  if (!refresh_ && (cp::sweep_due(summary) || !summary.accounts.trusted())) share_.recent = {};
  env_.locked([&] {
    ++progress_.rounds;
    progress_.entries_applied += tally.arrived;
    progress_.entries_routed += delivery.routed;
  });
  return pieces;
}

void Rounds::mend_rows() {
  if (share_.arrears) return;  // It needs all cells.
  share_.model =
      cp::mend(attempt_.context(team_, *share_.placement), share_.model, share_.store.cells());
}

void Rounds::start_flush() {
  // Young sources are solved from all of their cells, so not while some have yet to be read.
  auto flush = [model = share_.model, cells = share_.store.cells(), whole = !share_.arrears,
                placement = share_.placement](const Attempt& attempt, Team& team) {
    cp::Flushed flushed =
        cp::flush(attempt.context(team, *placement), model, whole ? &cells : nullptr);
    if (flushed.solved) send_ahead(attempt, team, flushed.after.rows);
    return flushed;
  };
  env_.locked([&] { flush_.emplace(attempt_, ++jobs_started_, std::move(flush)); });
}

// Returns whether any rows have changed.
bool Rounds::finish_flush() {
  cp::Flushed flushed = locked(env_, [&] {
    cp::Flushed result = flush_->take(attempt_);
    const Duration took = std::exchange(flush_, {})->took();
    if (team_.is_root()) spdlog::debug("a flush took {:.3f} s", to_seconds(took));
    if (cp::awaits_flush(result.before)) conductor_.note_flush(took);
    return result;
  });
  const bool solved = flushed.solved;
  auto joined =
      cp::join(attempt_.context(team_, *share_.placement), std::move(flushed), share_.model);
  if (!joined) return false;
  share_.model = *std::move(joined);
  return solved;
}

// Without this, every change to a tile that came from elsewhere would be urgent until a sweep.
void Rounds::adopt_new_tiles() {
  if (!share_.model.settled && !share_.model.waiting) share_.adopted.clear();
  tensor::Runs runs;
  for (const tensor::Tile& tile : share_.store.tiles()) {
    if (ledger::difference({&tile.range, 1}, share_.adopted).empty()) continue;
    std::ranges::copy(tile.runs(), std::back_inserter(runs));
  }
  share_.model = cp::adopt(attempt_.context(team_, *share_.placement), share_.model,
                           {share_.store.values(), share_.store.labels(), std::move(runs)});
  // Tiles that lack their old bins are counted again once they are whole.
  if (!share_.arrears) share_.adopted = ranges_of(*share_.placement, attempt_.self());
}

// The store keeps the labels of tiles that have left, and new cells may name some of them again.
// Counting reads every cell, so it is done only while the first refresh after an upgrade is owed.
void Rounds::count_dead_labels() {
  if (!cp::is_inherited(share_.model.summary) || share_.arrears) {
    dead_labels_ = 0;
    counted_cells_.reset();
    return;
  }
  const double nonzeros = share_.store.nonzeros();
  if (counted_cells_ && std::abs(nonzeros - *counted_cells_) <= kRecountAfter * nonzeros) return;
  const tensor::Cells cells = share_.store.cells();
  dead_labels_ = cells.label_count();
  for (const auto& named : cells.named()) dead_labels_ -= named.size();
  if (dead_labels_ < kLeastDeadShare * cells.label_count()) dead_labels_ = 0;
  counted_cells_ = nonzeros;
}

// They would take room in that refresh, and then be part of what the node plans with.
void Rounds::shed_dead_labels() {
  count_dead_labels();
  if (std::exchange(dead_labels_, 0) > 0) share_.store.shed_all_dead_labels();
}

void Rounds::start_rebalance(const partition::Limits& limits) {
  hand_over_.emplace(share_);
  env_.locked([&] {
    auto job = [limits, aim = conductor_.aim(), share = share_](const Attempt& attempt,
                                                                Team& team) mutable {
      const auto pipeline = [&](size_t items, std::span<const Stage> stages) {
        run_pipeline(attempt.env(), items, stages, Priority::kBackground);
      };
      return rebalance(team, attempt.site.options, limits, aim, pipeline, std::move(share));
    };
    rebalance_.emplace(attempt_, ++jobs_started_, std::move(job));
  });
}

// Returns whether the share may have changed.
bool Rounds::finish_rebalance() {
  const Time started_at = env_.now();
  Duration in_background{};
  Rebalanced planned = locked(env_, [&] {
    Rebalanced result = rebalance_->take(attempt_);
    in_background = std::exchange(rebalance_, {})->took();
    return result;
  });
  if (planned.changed) {
    hand_over_->finish(team_, std::move(planned.share), share_);
    adopt_new_tiles();
    if (team_.is_root()) {
      spdlog::debug("moving tiles took {:.3f} s, and handing them over {:.3f} s",
                    to_seconds(in_background), to_seconds(env_.now() - started_at));
    }
  }
  hand_over_.reset();
  if (planned.changed) counted_cells_.reset();
  env_.locked([&] {
    progress_.moved_bytes += planned.sent_bytes;
    conductor_.note_rebalance(planned.changed, env_.now() - started_at);
  });
  return planned.changed;
}

// Puts the rows on two nodes, and keeps the share to fall back on should this version be published.
void Rounds::stage(Version version) {
  keep(version);
  env_.locked([&] {
    const cp::Summary& summary = share_.model.summary;
    ModelLog::Entry entry{{version, attempt_.number, share_.through, cp::describe(summary).fit}};
    entry.rows = share_.model.rows;
    if (team_.is_root()) entry.rest = {summary, cp::is_waiting(share_.model)};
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

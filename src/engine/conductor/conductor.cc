#include "engine/conductor/conductor.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/safety.h"
#include "cp/gate.h"
#include "cp/update/waiting.h"
#include "engine/attempt/delivery.h"
#include "engine/save/checkpoint_schedule.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

constexpr Duration kAfterFailedSave = 5s;
// A load's backlog may end for a moment, as after each refresh. Saves sit out so long a lull.
constexpr Duration kLongestLull = 10s;
constexpr Duration kIdle = 1s;
constexpr int kIdleForSaves = 10;  // Times as long as the last one took.

constexpr double kNearlyFull = 0.75;          // Of an admission.
constexpr double kFlushBesideRefresh = 1.75;  // Of cp::flush_urgency().

// A checkpoint connects every two nodes, which a larger cluster should not do for a short log.
constexpr size_t kMostIdleSavers = 32;

ledger::Figures figures_of(const Share& share, std::span<const Tally> tallies) {
  const cp::Description description = cp::describe(share.model.summary);
  ledger::Figures figures{.next_component_id = share.model.summary.next_id,
                          .fit = description.fit,
                          .fit_is_exact = description.exact,
                          .window_start = share.window_start};
  for (uint32_t place = 0; place < description.components.size(); ++place) {
    const cp::Component& component = description.components[place];
    if (component.id == cp::kNoComponent) continue;
    figures.columns.push_back({place, component.id, component.weight, component.scales});
  }
  for (const Tally& tally : tallies) {
    figures.nonzeros += tally.cells.nonzeros;
    figures.cell_digest += tally.cells.digest;
    figures.energy += tally.cells.energy;
  }
  return figures;
}

// Records the imprint of the next version's cells, if the workers keep one. Returns false on
// failure.
bool record_imprint(const Attempt& attempt, uint64_t cell_digest,
                    std::span<const Tally> tallies) LOCKED {
  const ledger::State& state = attempt.state();
  if (state.roster.protocol() < kLevel7 || state.imprints.find(cell_digest)) return true;
  ledger::Imprint imprint{attempt.number, cell_digest};
  for (const Tally& tally : tallies) {
    if (!tally.imprint) return true;
    imprint.sum += *tally.imprint;
  }
  try {
    attempt.site.ledger.propose(imprint);
  } catch (const Error&) {
    return false;
  }
  return true;
}

Precedence precedence_in(const Situation& now, bool refreshes_are_put_off) {
  using enum Precedence::Gate;
  using enum Precedence::Cells;
  const auto closed = refreshes_are_put_off ? kLoading : kClosed;
  const auto open = now.unpublished ? kOpen : kPublished;
  const auto whole = now.checkpointing ? kSaving : kWhole;
  return {now.gate_closed() ? closed : open, now.share.lacks_files ? kRemote : whole,
          now.refreshing ? Precedence::Refresh::kRunning : Precedence::Refresh::kNone};
}

// Whether the gate is closed, and no audit is about to open it.
bool is_stalled(const Situation& now, const Step& step) {
  return now.gate_closed() && !now.auditing && !step.start_audit;
}

uint64_t entries_that_close_gate(const cp::Summary& summary) {
  const double share = cp::allowance(summary) / (cp::kLeadPerTurnover * summary.energy);
  return share > 0 ? static_cast<uint64_t>(std::min(share, 1.0) * summary.nonzeros) : 0;
}

bool does_work(const Step& step, const Share& share) {
  return step.finish_copy || step.start_copy || step.start_swap || step.finish_swap ||
         step.start_checkpoint || step.start_verify || step.start_survey.any() || step.republish ||
         step.start_flush || step.finish_flush || step.reading || step.replay_refresh ||
         step.finish_refresh || step.window_check || step.start_refresh ||
         step.through > share.through || step.finish_rebalance || step.start_rebalance ||
         step.finish_audit || step.start_audit;
}

}  // namespace

std::optional<Step> Conductor::decide(const Situation& now) {
  const ledger::State& state = attempt_.state();
  if (state.catalog.last() == 0) return std::nullopt;  // The first version needs a batch.
  Step step{.version = state.next_version(),
            .reading = now.reading,
            .through = now.share.through,
            .stream_pace = refreshes_.stream_pace()};
  if (!state.must_open_window()) {
    last_under_window_.reset();
  } else if (!last_under_window_) {
    last_under_window_ = state.catalog.last();
  }
  step.open_window = should_open_window(now);
  if (step.open_window) return step;

  refreshes_.note_admissions(wants_the_rest_, told_of_hold_at_.has_value());
  note_load(now.share);
  Precedence rules = precedence_in(now, refreshes_.yields_to_backlog(now.share.model.summary));
  plan_audit(now, step);
  rules.lacks_files() ? plan_copy(now, step) : plan_background(now, rules, step);
  if (step.start_checkpoint) rules.start_save();
  if (rules.is_saving() && is_log_too_long()) rules.note_long_log();
  refreshes_.note_starved(!now.refreshing && !rules.is_held() && !lacks_stripes(now.share));
  plan_flush(now, step);
  plan_refresh(now, rules, step);
  plan_round(now, rules, step);
  tell_of_hold(now, step);
  if (!rules.lacks_files()) {
    step.spread = rebalances_.spread_for(now.share, step.through, tallies_);
    step.finish_rebalance = rebalances_.must_finish(now.rebalance_done);
    step.start_rebalance = rebalances_.take_start(tallies_);
  }

  step.may_stage_early = state.roster.protocol() >= kLevel6 && !step.finish_rebalance;

  return rules.may_publish() || does_work(step, now.share) ? std::optional(step) : std::nullopt;
}

// It saves the share, which must therefore be the latest version's, and whole. Batches and expiry
// wait for it, so like a repair it is not put off while nodes are down.
bool Conductor::should_open_window(const Situation& now) const {
  return last_under_window_ && now.share.through >= *last_under_window_ && !now.unpublished &&
         !now.share.lacks_files && !now.expiring && !now.reading &&
         attempt_.env().now() >= next_opening_;
}

bool Conductor::lacks_stripes(const Share& share) const {
  return share.through < attempt_.state().catalog.last();
}

bool Conductor::is_log_too_long() const {
  double nonzeros = 0;
  for (const Tally& tally : tallies_) nonzeros += tally.load.stored;
  return log_outruns_checkpoints(attempt_.state(), load_growth_ * nonzeros,
                                 attempt_.version_entries());
}

// The first version comes first, unless it needs a refresh, and so all the cells. A probe gets its
// chance to open the gate once the rounds have caught up.
void Conductor::plan_copy(const Situation& now, Step& step) const {
  const bool has_published = attempt_.state().latest()->attempt == attempt_.number;
  step.finish_copy = now.copy_done;
  const bool awaits_probe = now.share.model.watch && lacks_stripes(now.share) &&
                            !refreshes_.yields_to_backlog(now.share.model.summary);
  step.start_copy = !now.copying && (has_published || (is_stalled(now, step) && !awaits_probe));
}

// Most jobs must start from a share that is the latest version.
void Conductor::plan_background(const Situation& now, const Precedence& rules, Step& step) {
  step.start_survey = take_survey(now);
  if (rules.is_load()) load_ends_at_ = attempt_.env().now() + kLongestLull;
  // Tiles that move while they are being sealed would stay in their new host's memory.
  const bool at_rest = !rebalances_.is_filling_a_host(tallies_);
  const SaveOccasion occasion{now.share.through,
                              at_rest && is_idle(now.share),
                              saves_as_in_load() ? std::optional(load_growth_) : std::nullopt,
                              last_save_,
                              at_rest && is_quiet(),
                              attempt_.env().now() - saved_at_,
                              &now.share.store,
                              !at_rest};
  step.start_swap = now.has_saved;
  step.finish_swap = now.swap_done;
  step.start_checkpoint = rules.may_checkpoint() && attempt_.env().now() >= next_checkpoint_ &&
                          checkpoint_is_due(attempt_, occasion) &&
                          ledger::Safety(attempt_.state()).may_save_window();
  if (step.start_checkpoint) step.save = scope_of_save(attempt_, occasion);
  if (step.save.with_model) idle_saves_.note_start();
  if (now.unpublished) return;
  const ledger::State& state = attempt_.state();
  step.start_verify = now.verify_seed;
  step.republish = state.findings.book->awaits_version(state.latest_version()) ||
                   state.history.awaits_version(state);
}

void Conductor::plan_flush(const Situation& now, Step& step) {
  const cp::Model& model = now.share.model;
  // The model of a refresh is about to replace this one, or is needed to open the gate.
  const bool pointless = now.refresh_has_model || (now.gate_closed() && now.refreshing);
  const double urgency = pointless ? 0 : cp::flush_urgency(model);
  // Any refresh may turn out to be a full one, which would make the flush obsolete.
  if (!now.flushing && (!now.refreshing || urgency > kFlushBesideRefresh)) {
    // Early hosts are solved from all of their cells.
    const bool awaited = now.share.lacks_files ? cp::is_waiting(model) : cp::awaits_flush(model);
    step.start_flush =
        flushes_.take(attempt_.env().now(), {awaited, urgency >= 1, !lacks_stripes(now.share)});
  }
  step.finish_flush = now.flush_done || (cp::is_waiting(model) && urgency > cp::kFlushOverdue);
}

// An audit is cheaper than the refresh that versions then need not wait for, unless that may be
// only a probe itself. A probe also needs no files.
void Conductor::plan_audit(const Situation& now, Step& step) {
  const cp::Model& model = now.share.model;
  step.finish_audit = now.audit_done;
  if (step.finish_audit) refreshes_.note_probe(now.gate_closed());
  const bool is_ending = now.refresh_done && !now.refresh_has_model;
  const bool is_looking = now.refreshing && !is_ending && cp::sweep_due(model.summary);
  if (now.auditing || !model.watch || !(now.sweeping || is_looking || now.share.lacks_files))
    return;
  // One that has to open the gate starts from all that is admitted.
  if (now.gate_closed() && lacks_stripes(now.share)) return;
  const cp::Depth depth = now.sweeping ? cp::Depth::kLook : cp::Depth::kProbe;
  if (refreshes_.take_audit(model.summary, depth)) step.start_audit = depth;
}

void Conductor::plan_refresh(const Situation& now, Precedence& rules, Step& step) {
  const cp::Summary& summary = now.share.model.summary;
  step.replay_refresh = now.refresh_has_model && !is_stalled(now, step) && refreshes_.take_replay();
  step.finish_refresh = now.refresh_done && !step.replay_refresh;
  if (step.finish_refresh) rules.finish_refresh();
  if (step.finish_refresh && now.refresh_has_model) idle_saves_.call_for();
  if (rules.lacks_files()) return;
  if (step.finish_refresh) refreshes_.note_finish(now.refresh_has_swept, is_stalled(now, step));
  if (!now.refreshing || step.finish_refresh) refreshes_.note_none_running();
  // Expiry takes a full refresh.
  const bool is_due = refreshes_.is_due(summary);
  const bool will_be_full =
      is_due && !cp::is_inherited(summary) &&
      (cp::sweep_due(summary) || !summary.accounts.trusted() || refreshes_.is_owed(summary));
  if (rules.may_check_window(is_due) ||
      (will_be_full && rules.may_expire_in_full_refresh(lacks_stripes(now.share)))) {
    step.window_check = window_.take_check(rules.is_closed());
  }
  if (step.window_check) rules.start_refresh();  // The check may start one.
  step.in_full = refreshes_.is_owed(summary);
  if (rules.may_refresh(lacks_stripes(now.share)))
    step.start_refresh = refreshes_.take_start(summary);
  if (step.start_refresh) rules.start_refresh();
}

void Conductor::plan_round(const Situation& now, const Precedence& rules, Step& step) {
  if (!rules.may_round()) return;
  const cp::Summary& summary = now.share.model.summary;
  const bool loading = refreshes_.is_loading();
  step.through = take_round(now.share.through);
  const uint64_t entries = attempt_.state().catalog.entries(now.share.through, step.through);
  const bool full = entries >= kNearlyFull * attempt_.version_entries();
  if (rules.may_run_ahead(loading && full && refreshes_.yields_to_backlog(summary))) {
    ask_for_more({attempt_.number, step.through, {to_seconds(refreshes_.pause_before_the_rest())}});
    step.cells_only = loading || cp::sweep_due(summary);
    refreshes_.note_load();
  } else if (wants_the_rest_ || (full && rules.is_between_refreshes() &&
                                 refreshes_.wants_more_first(summary, entries))) {
    // It no longer asks for a small admission, or a trickle would make a refresh's version stale.
    ask_for_more({attempt_.number, step.through});
  }
}

ledger::StripeNumber Conductor::take_round(ledger::StripeNumber after) {
  const auto& catalog = attempt_.state().catalog;
  const ledger::StripeNumber through = round_end(attempt_, after, catalog.last());
  const uint64_t entries = catalog.entries(after, through);
  refreshes_.note_entries(entries);
  rebalances_.note_entries(entries);
  idle_saves_.note_entries(attempt_.env().now(), entries);
  if (through > after) {
    last_round_at_ = attempt_.env().now();
    flushes_.note_round(last_round_at_);
  }
  return through;
}

// If the request is lost, the backlog seems to end, and the refresh starts.
void Conductor::ask_for_more(ledger::PleaseAdmitMore request) {
  wants_the_rest_ = request.pause_seconds.value.has_value();
  if (const auto leader = attempt_.site.ledger.consensus().leader()) {
    attempt_.site.rpc.send(*leader, request);
  }
}

// So that no batch waits for a refresh: the leader admits it meanwhile, or turns it away.
void Conductor::tell_of_hold(const Situation& now, const Step& step) {
  const ledger::State& state = attempt_.state();
  const std::optional<NodeId> leader = attempt_.site.ledger.consensus().leader();
  if (!leader || state.roster.protocol() < kLevel7) return;
  const cp::Summary& summary = now.share.model.summary;
  const Time time = attempt_.env().now();
  const std::optional<uint64_t> most_pending = leeway_.most_pending(
      {.now = time,
       .is_held = now.gate_closed() && (now.copying || (now.refreshing && !step.finish_refresh)),
       .version = step.version,
       .pending_entries = state.backlog.pending_entries,
       .nonzeros = static_cast<uint64_t>(summary.nonzeros),
       .version_entries = attempt_.version_entries(),
       .gate_entries = entries_that_close_gate(summary)});
  const bool is_known =
      most_pending ? told_of_hold_at_ > time - ledger::VersionIsHeld::kRepeat : !told_of_hold_at_;
  if (is_known) return;
  told_of_hold_at_ = most_pending ? std::optional(time) : std::nullopt;
  attempt_.site.rpc.send(*leader,
                         ledger::VersionIsHeld{attempt_.number, step.version, most_pending});
}

// The root's own time bins stand for those of all workers.
void Conductor::note_load(const Share& share) {
  const uint64_t retained = attempt_.state().retention.bins;
  std::map<Key, int64_t> bins;
  if (saves_as_in_load() && refreshes_.is_backlogged()) {
    load_ends_at_ = attempt_.env().now() + kLongestLull;
  }
  if (retained > 0 && (refreshes_.is_backlogged() || saves_as_in_load())) {
    // It may read a file on other threads, which take the lock if the disk lacks a page.
    bins = unlocked(attempt_.env(), [&] { return share.store.nonzeros_by_time(); });
    attempt_.insist_on_current();
  }
  refreshes_.note_outgrew_window(refreshes_.is_backlogged() && bins.size() > retained);
  load_growth_ = foreseen_growth(bins, retained);
}

SurveyStart Conductor::take_survey(const Situation& situation) {
  const ledger::State& state = attempt_.state();
  if (!attempt_.settings.schema.is_flows()) return {};
  // A backlog may put off the first version for long, and scans do not wait for that.
  const ledger::Published none;
  const ledger::Published& latest = state.latest() != nullptr ? *state.latest() : none;
  const ledger::Figures& figures = latest.figures;
  const Time now = attempt_.env().now();
  return surveys_.take_start(
      {.now = now,
       .surveys = situation.surveys,
       .nonzeros = figures.nonzeros,
       .workers = attempt_.workers->size(),
       .quiet = state.backlog.pending_entries == 0 ? now - last_round_at_ : 0s,
       .loading =
           state.latest() == nullptr || refreshes_.is_loading() ||
           (situation.gate_closed() && refreshes_.yields_to_backlog(situation.share.model.summary)),
       .stamp =
           hash(figures.window_start.value_or(Key()),
                latest.batches + state.findings.known_good_stamp(attempt_.env().wall_seconds())) ^
           hash({figures.next_component_id, figures.fit_is_exact})});
}

// A feed with short pauses must not keep a large tensor saving.
bool Conductor::is_quiet() const {
  const Time rested_at = std::max(last_round_at_, saved_at_) + kIdleForSaves * save_took_;
  return attempt_.state().backlog.pending_entries == 0 &&
         attempt_.env().now() > std::max(last_round_at_ + kIdle, rested_at);
}

bool Conductor::is_idle(const Share& share) const {
  return attempt_.workers->size() <= kMostIdleSavers && is_quiet() &&
         idle_saves_.is_paid(attempt_.env().now(), share.model.summary);
}

void Conductor::note(const Step& step, std::vector<Tally> tallies) {
  for (size_t seat = 0; seat < tallies.size(); ++seat) {
    if (tallies[seat].arrived > 0)
      surveys_.note_round(tallies[seat].arrived, tallies[seat].newest_time);
    window_.note_time(tallies[seat].newest_time);
    if (tallies_.empty() || tallies[seat].cells.digest != tallies_[seat].cells.digest)
      rebalances_.note_change();
  }
  tallies_ = std::move(tallies);
  if (step.open_window) next_opening_ = attempt_.env().now() + kAfterFailedSave;
  if (step.finish_rebalance) rebalances_.note_tiles(tallies_);
}

void Conductor::note_checkpoint(SaveOutcome outcome, Duration took) {
  saved_at_ = attempt_.env().now();
  save_took_ = took;
  if (attempt_.state().roster.protocol() >= kLevel6) last_save_ = outcome;
  if (!is_recorded(outcome)) idle_saves_.call_for();
  if (!is_recorded(outcome)) next_checkpoint_ = saved_at_ + kAfterFailedSave;
}

bool Conductor::publish(const Share& share, bool was_staged_early) {
  const ledger::State& state = attempt_.state();
  if (cp::need(share.model.summary) == cp::Need::kRefreshNow) return false;
  const partition::Placement before =
      state.latest() != nullptr ? *state.latest()->placement : partition::Placement();
  ledger::PleasePublish request{{attempt_.number, state.next_version(), share.through,
                                 before.edits_to(*share.placement), figures_of(share, tallies_)}};
  request.publication.figures.was_staged_early = {was_staged_early};
  if (!record_imprint(attempt_, request.publication.figures.cell_digest, tallies_)) return false;
  const bool is_first = state.latest() != nullptr && state.latest()->attempt != attempt_.number;
  attempt_.site.ledger.petition(request, [&] { return !state.accepts(request.publication); });
  attempt_.insist_on_current();
  const bool is_published = state.latest_version() == request.publication.version;
  if (is_first && is_published)
    spdlog::info("publishing again from version {}", state.latest_version());
  return is_published;
}

}  // namespace tidecp::engine

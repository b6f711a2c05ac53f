#include "engine/jobs/refreshes.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "base/spare_time.h"
#include "cp/gate.h"
#include "engine/jobs/checks.h"
#include "engine/model/dead_labels.h"

namespace tidecp::engine {
namespace {

cp::Refreshed refresh_after(Expiry& expiry, cp::Context context, Share& frozen,
                            const ledger::Settings& settings, uint64_t seed) {
  tensor::CellStore before = frozen.store;
  const tensor::Cells recent = expiry.kept(frozen.unchecked.sum(settings));
  expiry.apply(frozen);
  const Key first_kept = frozen.window().first;
  const auto expired = [&] {
    before.keep_times({.last = ledger::key_before(first_kept)});
    return before.cells();
  };
  return cp::refresh_after_expiry(context, frozen.model, frozen.store.cells(),
                                  {first_kept, expired, recent}, seed);
}

}  // namespace

void Refreshes::describe(const Plan& plan, Activity& jobs) {
  jobs.presses |= job_ && cp::sweep_presses(plan.share.model.summary);
  jobs.refreshing = job_.has_value();
  jobs.expiring = expiry_ != nullptr;
  jobs.refresh_done = job_ && job_->done();
  jobs.refresh_time = schedule_.refresh_time();
  jobs.refreshes = worker_.progress.refreshes;
}

void Refreshes::plan(Plan& plan) {
  const Activity& jobs = plan.jobs;
  schedule_.observe(plan.pace.is_backlogged());
  // A load would outgrow it too, and cannot go on beside it.
  const bool is_stale = may_be_stale_ && jobs.awaits_refresh && schedule_.is_stale();
  if (job_ && !expiry_ && (is_stale || plan.pace.puts_off_model())) {
    cancellation_.cancel();
  }
  if (jobs.refresh_done) {
    const cp::Refreshed* refreshed =
        job_->result() && *job_->result() ? &**job_->result() : nullptr;
    command_.replay = refreshed != nullptr && !jobs.awaits_refresh && schedule_.take_replay();
    // The new model needs a check of its own, so a version that is on its way goes first.
    const bool may_wait = refreshed != nullptr && !jobs.awaits_refresh && !plan.lacks_stripes() &&
                          plan.state().backlog.pending_entries > 0;
    command_.finish = !command_.replay && !may_wait;
    may_be_stale_ = false;
    if (command_.finish) plan.rules.finish_refresh();
    if (command_.finish && refreshed != nullptr) {
      plan.missed_by_new_model = schedule_.missed();
      schedule_.note_finish(refreshed->is_swept);
    }
  }
  plan.refresh_is_due = !plan.rules.lacks_files() && is_due(plan);
}

bool Refreshes::is_due(const Plan& plan) const {
  const cp::Model& model = plan.share.model;
  if (plan.rules.is_load()) return false;
  if (cp::is_inherited(model.summary)) return schedule_.is_owed(model.summary);
  if (plan.jobs.awaits_refresh) return true;
  if (plan.pace.is_load()) return false;
  if (schedule_.is_owed(model.summary)) return true;
  if (!cp::can_check(model))
    return plan.jobs.gate_nears_closing || schedule_.is_outgrown(model.summary);
  const cp::Urgency urgency = model.watch->refresh;
  const bool is_useful = urgency == cp::Urgency::kUseful || schedule_.is_outgrown(model.summary);
  return urgency == cp::Urgency::kPressing || (is_useful && schedule_.has_rested());
}

void Refreshes::plan_with_round(Plan& plan) {
  if (plan.refresh_is_due && plan.rules.may_refresh(plan.lacks_stripes())) {
    command_.start = worker_.env().random();
    plan.rules.start_refresh();
    may_be_stale_ = !plan.jobs.awaits_refresh;
  }
  if (plan.rules.is_refresh_starting()) schedule_.note_start();  // Perhaps for the window.
  schedule_.note_entries(plan.round_entries());
}

bool Refreshes::before_round(const Step& /*step*/) {
  if (command_.replay) replay();
  const bool changed = command_.finish && finish();
  if (command_.start) start(*command_.start);
  return changed;
}

void Refreshes::note_changes(const tensor::Cells& changes) {
  if (job_) missed_.push(changes);
}

void Refreshes::expire(Key first_kept, uint64_t seed) {
  expiry_ = std::make_shared<Expiry>(first_kept);
  start(seed);
}

void Refreshes::start(uint64_t seed) {
  if (cp::is_inherited(worker_.share.model.summary)) shed_dead_labels(worker_.share.store);
  frozen_through_ = worker_.share.through;
  started_at_ = worker_.env().now();
  auto refresh = [frozen = worker_.share, expiry = expiry_, is_urgent = is_urgent_, seed](
                     const Attempt& attempt, Team& team) mutable {
    const UrgentWork urgent(is_urgent);
    const cp::Context context = attempt.context(team, *frozen.placement);
    const cp::Refreshed refreshed =
        expiry ? refresh_after(*expiry, context, frozen, attempt.settings, seed)
               : cp::full_refresh(context, frozen.model, frozen.store.cells(), seed);
    send_ahead(attempt, team, refreshed.model.rows);
    return refreshed;
  };
  worker_.start(job_, cancellation_.allow(std::move(refresh)), Priority::kBackground,
                Work::kMostlyOnRoot);
}

// Large rounds need the processors, and so does a job that a version waits for. But background work
// that gives way to them gives way to other programs too, which must not be so busy that they
// starve it.
void Refreshes::set_priority(uint64_t round_entries, bool is_checking, bool survey_is_late) const {
  constexpr uint64_t kLargeOneIn = 32;
  constexpr double kLeastShareLeft = 0.8;
  if (thread_count() == 1) return;  // There are no helpers.
  const bool is_closed = worker_.gate_closed();
  *is_urgent_ = is_closed && !is_checking;
  const bool is_needed =
      is_closed ? job_ || is_checking
                : kLargeOneIn * round_entries >= worker_.attempt.site.options.round_entries;
  hurry_background(!is_needed || survey_is_late ||
                   processors_left() < kLeastShareLeft * thread_count());
}

// It checks the new model too, or all that it missed would close the gate once it takes over.
void Refreshes::replay() {
  frozen_through_ = worker_.share.through;
  auto replay = [refreshed = take().value(), live = worker_.share, expiry = expiry_,
                 is_urgent = is_urgent_,
                 missed = std::exchange(missed_, {})](const Attempt& attempt, Team& team) mutable {
    const UrgentWork urgent(is_urgent);
    tensor::Cells changes = missed.sum(attempt.settings);
    if (expiry) {
      changes = expiry->kept(changes);
      expiry->apply(live);
    }
    cp::Model model =
        cp::catch_up(attempt.context(team, *live.placement), refreshed, live.model, changes);
    if (cp::can_check(model))
      model = cp::with_check(model, check_share(attempt, team, live, model, changes));
    send_ahead(attempt, team, model.rows);
    refreshed.model = std::move(model);
    return std::optional(refreshed);
  };
  worker_.start(job_, std::move(replay), Priority::kBackground, Work::kMostlyOnRoot);
}

// Returns false if it was cancelled.
bool Refreshes::finish() {
  const std::optional<cp::Refreshed> refreshed = take();
  const ChangeList changes = std::exchange(missed_, {});
  if (!refreshed) return false;
  Share& share = worker_.share;
  tensor::Cells missed = changes.sum(worker_.attempt.settings);
  if (const auto expiry = std::exchange(expiry_, {})) {
    expiry->apply(share);
    missed = expiry->kept(missed);
  }
  share.model = cp::catch_up(worker_.context(), *refreshed, share.model, missed);
  share.unchecked = {};
  if (share.model.watch) share.unchecked.push(std::move(missed));
  share.checked_through = frozen_through_;
  worker_.env().locked([&]() LOCKED { ++worker_.progress.refreshes; });
  return true;
}

std::optional<cp::Refreshed> Refreshes::take() {
  auto [refreshed, took] = worker_.finish(job_);
  if (worker_.team.is_root()) {
    spdlog::debug("a refresh or its replay {} after {:.3f} s",
                  refreshed ? "ended" : "was cancelled", to_seconds(took));
  }
  worker_.env().locked([this, took = took]() LOCKED { worker_.progress.refresh_time += took; });
  return std::move(refreshed);
}

}  // namespace tidecp::engine

#include "engine/jobs/refreshes.h"

#include "base/parallel.h"
#include "base/spare_time.h"
#include "cp/gate.h"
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

void Refreshes::describe(const Plan& /*plan*/, Activity& jobs) {
  jobs.refreshing = job_.has_value();
  jobs.expiring = expiry_ != nullptr;
  jobs.sweeping = job_ && *sweeping_;
  jobs.refresh_done = job_ && job_->done();
  jobs.refresh_has_model = job_ && job_->result() && job_->result()->model;
}

void Refreshes::plan(Plan& plan) {
  const cp::Summary& summary = plan.share.model.summary;
  const Activity& jobs = plan.jobs;
  RefreshSchedule& schedule = plan.refreshes;
  command_.reading = std::exchange(*reading_, {});
  command_.replay = jobs.refresh_has_model && !plan.is_stalled() && schedule.take_replay();
  command_.finish = jobs.refresh_done && !command_.replay;
  if (command_.finish) plan.rules.finish_refresh();
  plan.has_new_model = command_.finish && jobs.refresh_has_model;
  if (plan.rules.lacks_files()) return;
  if (command_.finish)
    schedule.note_finish(job_->result() && job_->result()->is_swept, plan.is_stalled());
  if (!job_ || command_.finish) schedule.note_none_running();
  plan.refresh_is_due = schedule.is_due(summary);
  plan.refresh_is_full =
      plan.refresh_is_due && !cp::is_inherited(summary) &&
      (cp::sweep_due(summary) || !summary.accounts.trusted() || schedule.is_owed(summary));
}

void Refreshes::plan_with_round(Plan& plan) {
  const cp::Summary& summary = plan.share.model.summary;
  if (plan.rules.may_refresh(plan.lacks_stripes())) {
    const bool in_full = plan.refreshes.is_owed(summary);
    command_.start = plan.refreshes.take_start(summary);
    command_.in_full = command_.start && in_full;
  }
  if (command_.start) plan.rules.start_refresh();
  plan.refreshes.note_entries(plan.round_entries());
}

bool Refreshes::before_round(const Step& step) {
  if (command_.reading) cp::correct(worker_.share.model.summary, *command_.reading);
  if (command_.replay) replay(mix(step.through));
  if (command_.finish) finish();
  if (command_.start) start(*command_.start, command_.in_full);
  return command_.reading || command_.finish;
}

void Refreshes::note_changes(const tensor::Cells& changes) {
  Share& share = worker_.share;
  if (job_) missed_.push(changes);
  // With no watch the next refresh is a full one, and has no use for them.
  if (share.model.watch) share.unchecked.push(changes);
}

void Refreshes::expire(Key first_kept, uint64_t seed) {
  expiry_ = std::make_shared<Expiry>(first_kept);
  start(seed, /*in_full=*/true);
}

void Refreshes::start(uint64_t seed, bool in_full) {
  if (cp::is_inherited(worker_.share.model.summary)) shed_dead_labels(worker_.share.store);
  frozen_through_ = worker_.share.through;
  started_at_ = worker_.env().now();
  sweeping_ = std::make_shared<bool>(in_full);
  auto refresh = [frozen = worker_.share, expiry = expiry_, reading = reading_,
                  sweeping = sweeping_, seed, in_full](const Attempt& attempt, Team& team) mutable {
    const cp::Context context = attempt.context(team, *frozen.placement);
    const auto report = [&](cp::Reading measured) {
      attempt.env().locked([&]() LOCKED {
        *reading = measured;
        attempt.wake();
      });
    };
    const auto before_sweep = [&] {
      attempt.env().locked([&]() LOCKED {
        *sweeping = true;
        attempt.wake();
      });
    };
    const cp::Refreshed refreshed =
        expiry    ? refresh_after(*expiry, context, frozen, attempt.settings, seed)
        : in_full ? cp::full_refresh(context, frozen.model, frozen.store.cells(), seed)
                  : cp::refresh(context, frozen.model, frozen.store.cells(),
                                frozen.unchecked.sum(attempt.settings), seed, report, before_sweep);
    if (refreshed.model) send_ahead(attempt, team, refreshed.model->rows);
    return refreshed;
  };
  worker_.start(job_, std::move(refresh));
}

// Large rounds need the processors, unless the gate has stopped them. But a refresh that gives way
// to them gives way to other programs too, which must not be so busy that they starve it.
void Refreshes::set_priority(uint64_t round_entries, bool survey_is_late) const {
  constexpr uint64_t kLargeOneIn = 32;
  constexpr double kLeastShareLeft = 0.8;
  if (thread_count() == 1) return;  // There are no helpers.
  hurry_background(processors_left() < kLeastShareLeft * thread_count() ||
                   kLargeOneIn * round_entries < worker_.attempt.site.options.round_entries ||
                   worker_.gate_closed() || survey_is_late);
}

// It audits the new model too, or all that it missed would close the gate once it takes over.
void Refreshes::replay(uint64_t seed) {
  frozen_through_ = worker_.share.through;
  auto replay = [refreshed = take(), live = worker_.share, expiry = expiry_, seed,
                 missed = std::exchange(missed_, {})](const Attempt& attempt, Team& team) mutable {
    const cp::Context context = attempt.context(team, *live.placement);
    tensor::Cells changes = missed.sum(attempt.settings);
    if (expiry) {
      changes = expiry->kept(changes);
      expiry->apply(live);
    }
    cp::Refreshed replayed = refreshed;
    replayed.model = cp::catch_up(context, refreshed, live.model, changes);
    replayed.model =
        cp::audit(context, *replayed.model, live.store.cells(), changes, cp::Depth::kLook, seed);
    replayed.watch = replayed.model->watch;
    send_ahead(attempt, team, replayed.model->rows);
    return replayed;
  };
  worker_.start(job_, std::move(replay));
}

void Refreshes::finish() {
  const cp::Refreshed refreshed = take();
  tensor::Cells missed = std::exchange(missed_, {}).sum(worker_.attempt.settings);
  if (const auto expiry = std::exchange(expiry_, {})) {
    expiry->apply(worker_.share);
    missed = expiry->kept(missed);
  }
  worker_.share.model = cp::catch_up(worker_.context(), refreshed, worker_.share.model, missed);
  worker_.share.unchecked = {};
  if (worker_.share.model.watch) worker_.share.unchecked.push(std::move(missed));
  worker_.share.checked_through = frozen_through_;
  worker_.env().locked([&]() LOCKED { ++worker_.progress.refreshes; });
}

cp::Refreshed Refreshes::take() {
  std::pair<cp::Refreshed, Duration> ended = worker_.finish(job_);
  worker_.env().locked([&]() LOCKED { worker_.progress.refresh_time += ended.second; });
  return std::move(ended.first);
}

}  // namespace tidecp::engine

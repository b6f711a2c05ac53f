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

void Refreshes::describe(Situation& now) {
  now.refreshing = job_.has_value();
  now.expiring = expiry_ != nullptr;
  now.sweeping = job_ && *sweeping_;
  now.refresh_done = job_ && job_->done();
  now.refresh_has_model = job_ && job_->result() && job_->result()->model;
  now.refresh_has_swept = job_ && job_->result() && job_->result()->is_swept;
  now.reading = std::exchange(*reading_, {});
}

bool Refreshes::before_round(const Step& step) {
  if (step.reading) cp::correct(shop_.share.model.summary, *step.reading);
  if (step.replay_refresh) replay(mix(step.through));
  if (step.finish_refresh) finish();
  if (step.start_refresh) start(*step.start_refresh, step.in_full);
  return step.reading || step.finish_refresh;
}

void Refreshes::note_changes(const tensor::Cells& changes) {
  Share& share = shop_.share;
  if (job_) missed_.push(changes);
  // With no watch the next refresh is a full one, and has no use for them.
  if (share.model.watch) share.unchecked.push(changes);
}

void Refreshes::expire(Key first_kept, uint64_t seed) {
  expiry_ = std::make_shared<Expiry>(first_kept);
  start(seed, /*in_full=*/true);
}

void Refreshes::start(uint64_t seed, bool in_full) {
  if (cp::is_inherited(shop_.share.model.summary)) shed_dead_labels(shop_.share.store);
  frozen_through_ = shop_.share.through;
  sweeping_ = std::make_shared<bool>(in_full);
  auto refresh = [frozen = shop_.share, expiry = expiry_, reading = reading_, sweeping = sweeping_,
                  seed, in_full](const Attempt& attempt, Team& team) mutable {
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
  shop_.start(job_, std::move(refresh));
}

// Large rounds need the processors, unless the gate has stopped them. But a refresh that gives way
// to them gives way to other programs too, which must not be so busy that they starve it.
void Refreshes::set_priority(uint64_t round_entries, bool survey_is_late) const {
  constexpr uint64_t kLargeOneIn = 32;
  constexpr double kLeastShareLeft = 0.8;
  if (thread_count() == 1) return;  // There are no helpers.
  hurry_background(processors_left() < kLeastShareLeft * thread_count() ||
                   kLargeOneIn * round_entries < shop_.attempt.site.options.round_entries ||
                   shop_.gate_closed() || survey_is_late);
}

// It audits the new model too, or all that it missed would close the gate once it takes over.
void Refreshes::replay(uint64_t seed) {
  frozen_through_ = shop_.share.through;
  auto replay = [refreshed = take(), live = shop_.share, expiry = expiry_, seed,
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
  shop_.start(job_, std::move(replay));
}

void Refreshes::finish() {
  const cp::Refreshed refreshed = take();
  tensor::Cells missed = std::exchange(missed_, {}).sum(shop_.attempt.settings);
  if (const auto expiry = std::exchange(expiry_, {})) {
    expiry->apply(shop_.share);
    missed = expiry->kept(missed);
  }
  shop_.share.model = cp::catch_up(shop_.context(), refreshed, shop_.share.model, missed);
  shop_.share.unchecked = {};
  if (shop_.share.model.watch) shop_.share.unchecked.push(std::move(missed));
  shop_.share.checked_through = frozen_through_;
  shop_.env().locked([&]() LOCKED { ++shop_.progress.refreshes; });
}

cp::Refreshed Refreshes::take() {
  std::pair<cp::Refreshed, Duration> ended = shop_.finish(job_);
  shop_.env().locked([&]() LOCKED { shop_.progress.refresh_time += ended.second; });
  return std::move(ended.first);
}

}  // namespace tidecp::engine

#include "engine/jobs/saves.h"

#include "engine/save/checkpoint.h"
#include "engine/save/deferral.h"

namespace tidecp::engine {

void Saves::collect() {
  if (!job_ || !job_->done()) return;
  const SaveOutcome outcome = job_->take(shop_.attempt);
  shop_.conductor.note_checkpoint(outcome, std::exchange(job_, {})->took());
  if (is_recorded(outcome)) ++shop_.progress.checkpoints;
  has_saved_ = true;
}

void Saves::describe(Situation& now) {
  const auto is_sealed = [](const ledger::Saved& saved) { return saved.checkpoint.is_sealed(); };
  has_seen_files_ =
      has_seen_files_ || std::ranges::any_of(shop_.attempt.state().catalog.checkpoints, is_sealed);
  now.checkpointing = job_.has_value();
  now.has_saved = has_saved_ && has_seen_files_ && !job_;
}

bool Saves::before_round(const Step& step) {
  const bool swapped = step.swap_files && swap_files();
  if (!step.start_checkpoint) return swapped;
  shop_.start(job_, [share = shop_.share, version = step.version - 1, scope = step.save](
                        const Attempt& attempt, Team& team) mutable {
    return save(attempt, team, std::move(share), version, scope);
  });
  return swapped;
}

// Returns whether any worker swapped anything. That takes a new version, since the snapshot of the
// latest holds on to what was replaced.
bool Saves::swap_files() {
  const auto checkpoints = locked(shop_.env(), [this]() LOCKED {
    has_saved_ = false;
    shop_.attempt.insist_on_current();
    return shop_.attempt.state().catalog.checkpoints;
  });
  double swapped =
      shop_.attempt.saved_files().swap_in(checkpoints, shop_.share.window(), shop_.share.store) ? 1
                                                                                                : 0;
  shop_.team.sum({&swapped, 1});
  count_old_periods(shop_.attempt, shop_.team, shop_.share);
  return swapped > 0;
}

void Saves::await_end() {
  shop_.env().locked(
      [&]() LOCKED { shop_.attempt.wait_until(kNever, [&] { return !job_ || job_->done(); }); });
}

}  // namespace tidecp::engine

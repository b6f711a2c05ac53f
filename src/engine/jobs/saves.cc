#include "engine/jobs/saves.h"

#include "engine/save/checkpoint.h"

namespace tidecp::engine {

void Saves::collect() {
  if (!job_ || !job_->done()) return;
  const bool recorded = job_->take(shop_.attempt);
  shop_.conductor.note_checkpoint(recorded, std::exchange(job_, {})->took());
  if (recorded) ++shop_.progress.checkpoints;
}

void Saves::describe(Situation& now) { now.checkpointing = job_.has_value(); }

bool Saves::before_round(const Step& step) {
  if (!step.start_checkpoint) return false;
  shop_.start(job_, [share = shop_.share, version = step.version - 1, model = step.save_model](
                        const Attempt& attempt, Team& team) mutable {
    return write_checkpoints(attempt, team, std::move(share), version, model);
  });
  return false;
}

void Saves::await_end() {
  shop_.env().locked(
      [&] { shop_.attempt.wait_until(kNever, [&] { return !job_ || job_->done(); }); });
}

}  // namespace tidecp::engine

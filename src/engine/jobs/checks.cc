#include "engine/jobs/checks.h"

#include <spdlog/spdlog.h>

namespace tidecp::engine {

void Checks::describe(Situation& now) {
  now.checking = job_.has_value();
  now.check_done = job_ && job_->done();
}

bool Checks::before_round(const Step& step) {
  const bool opened = step.finish_check && finish();
  if (step.start_check) start(*step.start_check);
  return opened;
}

void Checks::note_changes(const tensor::Cells& changes) {
  if (job_) missed_.push(changes);
}

// Versions will soon need it, so it does not queue behind the refresh's loops.
void Checks::start(cp::Depth depth) {
  frozen_watch_ = shop_.share.model.watch;
  frozen_through_ = shop_.share.through;
  auto check = [frozen = shop_.share, depth](const Attempt& attempt, Team& team) {
    return cp::check_model(attempt.context(team, *frozen.placement), frozen.model,
                           frozen.store.cells(), frozen.unchecked.sum(attempt.settings), depth,
                           mix(frozen.through));
  };
  shop_.start(job_, std::move(check), Priority::kNormal);
}

// Returns whether that has opened the gate, or corrected the fit. A refresh that has ended
// meanwhile has made it obsolete.
bool Checks::finish() {
  const auto [checked, took] = shop_.finish(job_);
  if (shop_.team.is_root()) spdlog::debug("a check took {:.3f} s", to_seconds(took));
  ChangeList missed = std::exchange(missed_, {});
  Share& share = shop_.share;
  if (std::exchange(frozen_watch_, {}) != share.model.watch || !checked.watch) return false;
  const bool was_closed = shop_.gate_closed();
  share.model = cp::with_check(share.model, checked);
  share.unchecked = std::move(missed);
  share.checked_through = frozen_through_;
  return checked.reading || (was_closed && !shop_.gate_closed());
}

}  // namespace tidecp::engine

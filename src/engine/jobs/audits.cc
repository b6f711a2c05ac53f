#include "engine/jobs/audits.h"

namespace tidecp::engine {

void Audits::describe(Situation& now) {
  now.auditing = job_.has_value();
  now.audit_done = job_ && job_->done();
}

bool Audits::before_round(const Step& step) {
  const bool opened = step.finish_audit && finish();
  if (step.start_audit) start(*step.start_audit);
  return opened;
}

void Audits::note_changes(const tensor::Cells& changes) {
  if (job_) missed_.push(changes);
}

// Versions will soon need it, so it does not queue behind the refresh's loops.
void Audits::start(cp::Depth depth) {
  frozen_watch_ = shop_.share.model.watch;
  frozen_through_ = shop_.share.through;
  auto audit = [frozen = shop_.share, depth](const Attempt& attempt, Team& team) {
    return cp::audit(attempt.context(team, *frozen.placement), frozen.model, frozen.store.cells(),
                     frozen.unchecked.sum(attempt.settings), depth, mix(frozen.through));
  };
  shop_.start(job_, std::move(audit), Priority::kNormal);
}

// Returns whether that has opened the gate. A refresh that has ended meanwhile has made it
// obsolete.
bool Audits::finish() {
  const cp::Model audited = shop_.finish(job_).first;
  ChangeList missed = std::exchange(missed_, {});
  Share& share = shop_.share;
  if (std::exchange(frozen_watch_, {}) != share.model.watch) return false;
  const bool was_closed = shop_.gate_closed();
  share.model = cp::with_audit(share.model, audited.summary.accounts, audited.watch);
  share.unchecked = std::move(missed);
  share.checked_through = frozen_through_;
  return was_closed && !shop_.gate_closed();
}

}  // namespace tidecp::engine

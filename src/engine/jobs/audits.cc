#include "engine/jobs/audits.h"

namespace tidecp::engine {

void Audits::describe(const Plan& /*plan*/, Activity& jobs) { jobs.auditing = job_.has_value(); }

// An audit is cheaper than the refresh that versions then need not wait for, unless that may be
// only a probe itself. A probe also needs no files.
void Audits::plan(Plan& plan) {
  const cp::Model& model = plan.share.model;
  const Activity& jobs = plan.jobs;
  command_.finish = job_ && job_->done();
  if (command_.finish) plan.refreshes.note_probe(plan.gate_closed());
  const bool is_ending = jobs.refresh_done && !jobs.refresh_has_model;
  const bool is_looking = jobs.refreshing && !is_ending && cp::sweep_due(model.summary);
  if (job_ || !model.watch || !(jobs.sweeping || is_looking || plan.share.lacks_files)) return;
  // One that has to open the gate starts from all that is admitted.
  if (plan.gate_closed() && plan.lacks_stripes()) return;
  const cp::Depth depth = jobs.sweeping ? cp::Depth::kLook : cp::Depth::kProbe;
  if (!plan.refreshes.take_audit(model.summary, depth)) return;
  command_.start = depth;
  plan.jobs.auditing = true;
}

bool Audits::before_round(const Step& /*step*/) {
  const bool opened = command_.finish && finish();
  if (command_.start) start(*command_.start);
  return opened;
}

void Audits::note_changes(const tensor::Cells& changes) {
  if (job_) missed_.push(changes);
}

// Versions will soon need it, so it does not queue behind the refresh's loops.
void Audits::start(cp::Depth depth) {
  frozen_watch_ = worker_.share.model.watch;
  frozen_through_ = worker_.share.through;
  auto audit = [frozen = worker_.share, depth](const Attempt& attempt, Team& team) {
    return cp::audit(attempt.context(team, *frozen.placement), frozen.model, frozen.store.cells(),
                     frozen.unchecked.sum(attempt.settings), depth, mix(frozen.through));
  };
  worker_.start(job_, std::move(audit), Priority::kNormal);
}

// Returns whether that has opened the gate. A refresh that has ended meanwhile has made it
// obsolete.
bool Audits::finish() {
  const cp::Model audited = worker_.finish(job_).first;
  ChangeList missed = std::exchange(missed_, {});
  Share& share = worker_.share;
  if (std::exchange(frozen_watch_, {}) != share.model.watch) return false;
  const bool was_closed = worker_.gate_closed();
  share.model = cp::with_audit(share.model, audited.summary.accounts, audited.watch);
  share.unchecked = std::move(missed);
  share.checked_through = frozen_through_;
  return was_closed && !worker_.gate_closed();
}

}  // namespace tidecp::engine

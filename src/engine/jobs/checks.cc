#include "engine/jobs/checks.h"

#include <spdlog/spdlog.h>

namespace tidecp::engine {
namespace {

// A check starts between these shares of the gate's room. The second counts another round, and so
// many times the entries that came during the last check.
constexpr double kEarliest = 0.3;
constexpr double kLatest = 0.9;
constexpr double kChecksInReserve = 1.5;

}  // namespace

void Checks::describe(const Plan& plan, Activity& jobs) {
  const cp::Model& model = plan.share.model;
  has_failed_ &= plan.gate_closed() && has_all_cells_ != plan.share.lacks_files;
  jobs.checking = job_ && !is_obsolete();
  jobs.awaits_refresh = plan.gate_closed() && (has_failed_ || !cp::can_check(model));
  jobs.gate_nears_closing = nears_closing(model.summary);
  jobs.check_time = took_;
}

// A check costs much the same whenever it comes. So where checks end before much more has arrived,
// they start late, and are fewer.
bool Checks::nears_closing(const cp::Summary& summary) const {
  const double coming = last_round_ + kChecksInReserve * during_check_;
  const double used = cp::room_used(summary);
  return unchecked_ > 0 && (cp::sweep_due(summary) ||
                            (used > kEarliest && used * (1 + coming / unchecked_) >= kLatest));
}

void Checks::plan(Plan& plan) {
  if (job_) {
    if (is_obsolete()) cancellation_.cancel();
    if (!job_->done()) return;
    command_ = Action::kFinish;
    // Little is admitted behind a closed gate, so more would have come during a late check.
    during_check_ =
        std::max(unchecked_ + (plan.gate_closed() ? last_round_ : 0), 3 * during_check_ / 4);
    return;
  }
  if (!cp::can_check(plan.share.model) || plan.jobs.awaits_refresh || plan.rules.is_load() ||
      !(plan.gate_closed() || plan.jobs.gate_nears_closing)) {
    return;
  }
  if (plan.jobs.refresh_done && (plan.lacks_stripes() || !plan.gate_closed())) return;
  // One that has to open the gate starts from all that is admitted.
  if (plan.lacks_stripes() && plan.will_close_gate()) return;
  command_ = Action::kStart;
  unchecked_ = 0;
  plan.jobs.checking = true;
}

void Checks::plan_with_round(Plan& plan) {
  if (plan.missed_by_new_model) {
    unchecked_ = *plan.missed_by_new_model;
    has_failed_ = false;
  }
  unchecked_ += plan.round_entries();
  if (plan.round_entries() > 0) last_round_ = plan.round_entries();
}

bool Checks::before_round(const Step& /*step*/) {
  if (command_ == Action::kStart) start();
  return command_ == Action::kFinish && finish();
}

void Checks::note_changes(const tensor::Cells& changes) {
  if (job_) missed_.push(changes);
  // With no watch the next job is a refresh, which has no use for them.
  if (worker_.share.model.watch) worker_.share.unchecked.push(changes);
}

// Versions will soon need it, so it does not queue behind the refresh's loops.
void Checks::start() {
  const Share& share = worker_.share;
  started_at_ = worker_.env().now();
  frozen_watch_ = share.model.watch;
  frozen_through_ = share.through;
  has_all_cells_ = !share.lacks_files;
  const auto check = [frozen = share](const Attempt& attempt, Team& team) {
    const cp::Checked checked =
        check_share(attempt, team, frozen, frozen.model, frozen.unchecked.sum(attempt.settings));
    return Outcome{checked, is_gate_closed(cp::with_check(frozen.model, checked))};
  };
  worker_.start(job_, cancellation_.allow(check), Priority::kNormal, Work::kMostlyOnRoot);
}

// Returns whether the fit was corrected.
bool Checks::finish() {
  const auto [outcome, took] = worker_.finish(job_);
  ChangeList missed = std::exchange(missed_, {});
  const bool was_obsolete = is_obsolete();
  frozen_watch_.reset();
  if (!outcome || was_obsolete) return false;
  if (worker_.team.is_root()) {
    spdlog::debug("a check {} in {:.3f} s", outcome->has_failed ? "failed" : "passed",
                  to_seconds(took));
  }
  took_ = took;
  has_failed_ = outcome->has_failed;
  if (!outcome->checked.watch) return false;
  Share& share = worker_.share;
  share.model = cp::with_check(share.model, outcome->checked);
  share.unchecked = std::move(missed);
  share.checked_through = frozen_through_;
  return outcome->checked.reading.has_value();
}

cp::Checked check_share(const Attempt& attempt, Team& team, const Share& share,
                        const cp::Model& model, const tensor::Cells& recent) {
  return cp::check_model(
      attempt.context(team, *share.placement), model, share.store.cells(), recent,
      mix(share.through),
      share.lacks_files ? std::optional(share.old_periods.whole_from()) : std::nullopt);
}

}  // namespace tidecp::engine

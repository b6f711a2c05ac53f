#include "engine/jobs/checks.h"

#include <spdlog/spdlog.h>

#include "base/urgent_work.h"

namespace tidecp::engine {
namespace {

// A check starts between these shares of the gate's room. The second counts another round, and so
// many times the entries that came during the last check.
constexpr double kEarliest = 0.3;
constexpr double kLatest = 0.9;
constexpr double kChecksInReserve = 1.5;

// Where the room lasts for so many checks, one starts by half of it. The first after a refresh or a
// recovery reads the open bins anew, and takes far longer than the last.
constexpr double kChecksInAmpleRoom = 10;

// A check that has taken so many times as long as a probe is looking at all cells.
constexpr int kProbesInALook = 2;

}  // namespace

void Checks::describe(const Plan& plan, Activity& jobs) {
  const cp::Model& model = plan.share.model;
  has_failed_ &= plan.gate_closed() && has_all_cells_ != plan.share.lacks_files;
  jobs.checking = check_.job && !are_obsolete();
  jobs.awaits_refresh = plan.gate_closed() && (has_failed_ || !cp::can_check(model));
  jobs.gate_nears_closing =
      (unchecked_ > 0 && cp::sweep_due(model.summary)) || runs_out_of_room(model.summary);
  jobs.check_time = took_;
}

// A check costs much the same whenever it comes. So where checks end before much more has arrived,
// they start late, and are fewer.
bool Checks::runs_out_of_room(const cp::Summary& summary) const {
  const double coming = last_round_ + kChecksInReserve * during_check_;
  const double used = cp::room_used(summary);
  if (used > 0.5 && unchecked_ > kChecksInAmpleRoom * coming) return true;
  return unchecked_ > 0 && used > kEarliest && used * (1 + coming / unchecked_) >= kLatest;
}

// A job that has to open the gate starts from all that is admitted.
bool Checks::has_round_ahead(const Plan& plan) const {
  return plan.lacks_stripes() && plan.will_close_gate();
}

void Checks::plan(Plan& plan) {
  if (check_.job) plan_end(plan);
  if (!cp::can_check(plan.share.model) || plan.jobs.awaits_refresh || plan.rules.is_load() ||
      (plan.jobs.refresh_done && (plan.lacks_stripes() || !plan.gate_closed())) ||
      has_round_ahead(plan)) {
    return;
  }
  if (!check_.job) {
    if (!plan.gate_closed() && !plan.jobs.gate_nears_closing) return;
    command_.check = Action::kStart;
    plan.jobs.checking = true;
  } else {
    if (!may_probe_ || probe_.job || check_.job->done() || are_obsolete() ||
        plan.now() < check_.started_at + kProbesInALook * probe_took_ ||
        !(plan.gate_closed() || runs_out_of_room(plan.share.model.summary))) {
      return;
    }
    command_.probe = Action::kStart;
  }
  unchecked_ = 0;
}

// A probe ends first, so that the check has the last word.
void Checks::plan_end(const Plan& plan) {
  if (are_obsolete()) check_.cancellation.cancel();
  if (are_obsolete() && probe_.job) probe_.cancellation.cancel();
  if (probe_.job && probe_.job->done()) command_.probe = Action::kFinish;
  if (probe_.job && !probe_.job->done()) return;
  if (check_.job && check_.job->done()) command_.check = Action::kFinish;
  if (command_.probe == Action::kNone && command_.check == Action::kNone) return;
  // Little is admitted behind a closed gate, so more would have come during a late check.
  during_check_ =
      std::max(unchecked_ + (plan.gate_closed() ? last_round_ : 0), 3 * during_check_ / 4);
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
  if (command_.check == Action::kStart) {
    watch_ = worker_.share.model.watch;
    may_probe_ = has_all_cells_ = !worker_.share.lacks_files;
    start(check_, std::nullopt);
  }
  if (command_.probe == Action::kStart) start(probe_, Key());
  if (command_.probe == Action::kFinish) {
    const std::optional<Outcome> outcome = finish(probe_);
    // Probes are samples, so trying on until one passes would overrule the one that did not.
    may_probe_ = outcome && !outcome->has_failed &&
                 outcome->checked.accounts.checked.changed == outcome->checked.accounts.now.changed;
  }
  return command_.check == Action::kFinish && finish_check();
}

void Checks::note_changes(const tensor::Cells& changes) {
  for (Run* run : {&check_, &probe_}) {
    if (run->job) run->missed.push(changes);
  }
  // With no watch the next job is a refresh, which has no use for them.
  if (worker_.share.model.watch) worker_.share.unchecked.push(changes);
}

void Checks::start(Run& run, std::optional<Key> whole_from) {
  run.started_at = worker_.env().now();
  run.through = worker_.share.through;
  const auto check = [frozen = worker_.share, whole_from](const Attempt& attempt, Team& team) {
    const UrgentWork urgent;
    const cp::Checked checked = check_share(attempt, team, frozen, frozen.model,
                                            frozen.unchecked.sum(attempt.settings), whole_from);
    return Outcome{checked, is_gate_closed(cp::with_check(frozen.model, checked))};
  };
  worker_.start(run.job, run.cancellation.allow(check), Priority::kNormal, Work::kMostlyOnRoot);
}

// Gives the live model the job's verdict, unless it was cancelled or is obsolete.
std::optional<Checks::Outcome> Checks::finish(Run& run) {
  const auto [outcome, took] = worker_.finish(run.job);
  ChangeList missed = std::exchange(run.missed, {});
  if (!outcome || are_obsolete()) return std::nullopt;
  const cp::Checked& checked = outcome->checked;
  if (worker_.team.is_root()) {
    spdlog::debug("a {} {} in {:.3f} s", &run == &check_ ? "check" : "probe beside a check",
                  outcome->has_failed ? "failed" : "passed", to_seconds(took));
  }
  if (!checked.has_looked) probe_took_ = took;
  took_ = took;
  if (!checked.watch) return outcome;

  Share& share = worker_.share;
  // What a look has found is evidence, which the probes beside it must not overrule.
  cp::Accounts& accounts = share.model.summary.accounts;
  if (checked.watch->figures.looked.changed > checked.accounts.checked.changed)
    accounts.checked = checked.accounts.checked;
  accounts.owed = std::max(accounts.owed, checked.accounts.owed);
  share.model = cp::with_check(share.model, checked);
  share.unchecked = std::move(missed);
  share.checked_through = run.through;
  watch_ = checked.watch;
  return outcome;
}

// Returns whether the fit was corrected.
bool Checks::finish_check() {
  const std::optional<Outcome> outcome = finish(check_);
  watch_.reset();
  if (outcome) has_failed_ = outcome->has_failed;
  return outcome && outcome->checked.reading;
}

cp::Checked check_share(const Attempt& attempt, Team& team, const Share& share,
                        const cp::Model& model, const tensor::Cells& recent,
                        std::optional<Key> whole_from) {
  if (share.lacks_files) whole_from = share.old_periods.whole_from();
  return cp::check_model(attempt.context(team, *share.placement), model, share.store.cells(),
                         recent, mix(share.through), whole_from);
}

}  // namespace tidecp::engine

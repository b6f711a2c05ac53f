#include "engine/scheduler/scheduler.h"

#include "engine/attempt/delivery.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

constexpr double kNearlyFull = 0.75;  // Of an admission.

Precedence precedence_in(const Plan& plan, bool refreshes_are_put_off) {
  using enum Precedence::Gate;
  using enum Precedence::Cells;
  const auto closed = refreshes_are_put_off ? kLoading : kClosed;
  const auto open = plan.unpublished ? kOpen : kPublished;
  const auto whole = plan.jobs.saving ? kSaving : kWhole;
  return {plan.gate_closed() ? closed : open, plan.share.lacks_files ? kRemote : whole,
          plan.jobs.refreshing ? Precedence::Refresh::kRunning : Precedence::Refresh::kNone};
}

uint64_t entries_that_close_gate(const cp::Summary& summary) {
  const double share = cp::allowance(summary) / (cp::kLeadPerTurnover * summary.energy);
  return share > 0 ? static_cast<uint64_t>(std::min(share, 1.0) * summary.nonzeros) : 0;
}

}  // namespace

std::optional<Step> Scheduler::decide(const Share& share, bool unpublished) {
  const ledger::State& state = attempt_.state();
  if (state.catalog.last() == 0) return std::nullopt;  // The first version needs a batch.
  Plan plan{attempt_, share, tallies_, refreshes_, last_round_at_, unpublished};
  Step step{.version = state.next_version(),
            .through = share.through,
            .stream_pace = refreshes_.stream_pace()};
  refreshes_.note_admissions(wants_the_rest_, told_of_hold_at_.has_value());
  for (JobKind* kind : kinds_) {
    kind->set_command({});
    kind->describe(plan, plan.jobs);
  }
  plan.rules = precedence_in(plan, refreshes_.yields_to_backlog(share.model.summary));
  if (std::ranges::none_of(kinds_, [&](JobKind* kind) LOCKED { return kind->plan_alone(plan); }))
    plan_step(plan, step);

  for (const JobKind* kind : kinds_) step.commands.push_back(kind->encoded_command());
  const bool has_work = plan.rules.may_publish() || step.through > share.through ||
                        !std::ranges::all_of(step.commands, &Bytes::empty);
  return has_work ? std::optional(std::move(step)) : std::nullopt;
}

void Scheduler::plan_step(Plan& plan, Step& step) {
  const Precedence& rules = plan.rules;
  for (JobKind* kind : kinds_) kind->plan(plan);
  refreshes_.note_starved(!plan.jobs.refreshing && !rules.is_held() && !plan.lacks_stripes());
  if (rules.may_round())
    step.through = plan.through = round_end(attempt_, plan.through, plan.state().catalog.last());
  if (plan.through > plan.share.through) last_round_at_ = plan.now();
  for (JobKind* kind : kinds_) kind->plan_with_round(plan);
  if (plan.may_stage_early && plan.state().roster.protocol() >= kLevel6)
    step.round = RoundKind::kStagedEarly;
  if (rules.may_round()) pace_round(plan, step);
  tell_of_hold(plan, step.version);
}

void Scheduler::pace_round(const Plan& plan, Step& step) {
  const cp::Summary& summary = plan.share.model.summary;
  const bool loading = refreshes_.is_loading();
  const uint64_t entries = plan.round_entries();
  const bool full = entries >= kNearlyFull * attempt_.version_entries();
  if (plan.rules.may_run_ahead(loading && full && refreshes_.yields_to_backlog(summary))) {
    ask_for_more({attempt_.number, step.through, {to_seconds(refreshes_.pause_before_the_rest())}});
    if (loading || cp::sweep_due(summary)) step.round = RoundKind::kCellsOnly;
    refreshes_.note_load();
  } else if (wants_the_rest_ || (full && plan.rules.is_between_refreshes() &&
                                 refreshes_.wants_more_first(summary, entries))) {
    // It no longer asks for a small admission, or a trickle would make a refresh's version stale.
    ask_for_more({attempt_.number, step.through});
  }
}

// If the request is lost, the backlog seems to end, and the refresh starts.
void Scheduler::ask_for_more(ledger::PleaseAdmitMore request) {
  wants_the_rest_ = request.pause_seconds.value.has_value();
  if (const auto leader = attempt_.site.ledger.consensus().leader()) {
    attempt_.site.rpc.send(*leader, request);
  }
}

// So that no batch waits for a refresh: the leader admits it meanwhile, or turns it away.
void Scheduler::tell_of_hold(const Plan& plan, Version version) {
  const ledger::State& state = attempt_.state();
  const std::optional<NodeId> leader = attempt_.site.ledger.consensus().leader();
  if (!leader || state.roster.protocol() < kLevel7) return;
  const cp::Summary& summary = plan.share.model.summary;
  const Time time = attempt_.env().now();
  const std::optional<uint64_t> most_pending = leeway_.most_pending(
      {.now = time,
       .is_held = plan.gate_closed() &&
                  (plan.jobs.copying || (plan.jobs.refreshing && plan.rules.is_refresh_running())),
       .version = version,
       .pending_entries = state.backlog.pending_entries,
       .nonzeros = static_cast<uint64_t>(summary.nonzeros),
       .version_entries = attempt_.version_entries(),
       .gate_entries = entries_that_close_gate(summary)});
  const bool is_known =
      most_pending ? told_of_hold_at_ > time - ledger::VersionIsHeld::kRepeat : !told_of_hold_at_;
  if (is_known) return;
  told_of_hold_at_ = most_pending ? std::optional(time) : std::nullopt;
  attempt_.site.rpc.send(*leader, ledger::VersionIsHeld{attempt_.number, version, most_pending});
}

void Scheduler::note_tallies(std::vector<Tally> tallies) {
  for (JobKind* kind : kinds_) kind->note_tallies(tallies_, tallies);
  tallies_ = std::move(tallies);
}

}  // namespace tidecp::engine

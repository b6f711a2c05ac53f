#include "engine/scheduler/scheduler.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/messages.h"
#include "cluster/ledger/refusals.h"
#include "cp/search/check.h"
#include "engine/attempt/delivery.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

// What a job has changed waits this long at most for the stream's next version.
constexpr Duration kLongestWaitForRound = 1500ms;

// A feed has paused after so long without a round.
constexpr Duration kLongestGapInFeed = 5s;

Precedence precedence_in(const Plan& plan, bool refreshes_are_put_off) {
  using enum Precedence::Gate;
  using enum Precedence::Cells;
  const auto closed = refreshes_are_put_off ? kLoading : kClosed;
  const auto open = plan.unpublished ? kOpen : kPublished;
  const auto whole = plan.jobs.saving ? kSaving : kWhole;
  return {plan.gate_closed() ? closed : open, plan.share.lacks_files ? kRemote : whole,
          plan.jobs.refreshing ? Precedence::Refresh::kRunning : Precedence::Refresh::kNone};
}

// A round beside a refresh copies rows and labels, for which a nearly full cluster may lack the
// memory. What it admits meanwhile waits in the log.
bool lacks_room_for_round(const Plan& plan) LOCKED {
  constexpr double kShare = 0.7;
  const ledger::Sizing& sizing = plan.state().work.sizing;
  return plan.gate_closed() && plan.jobs.refreshing && !plan.jobs.refresh_done &&
         plan.jobs.awaits_refresh && sizing.planned_bytes > 0 &&
         sizing.tensor_bytes > kShare * sizing.planned_bytes;
}

}  // namespace

std::optional<Step> Scheduler::decide(const Share& share, bool unpublished) {
  const ledger::State& state = attempt_.state();
  if (state.catalog.last() == 0) return std::nullopt;  // The first version needs a batch.
  Plan plan{attempt_, share, tallies_, pace_, last_round_at_, unpublished};
  Step step{.version = state.next_version(), .through = share.through};
  for (JobKind* kind : kinds_) {
    kind->set_command({});
    kind->describe(plan, plan.jobs);
  }
  observe(plan);
  plan.rules = precedence_in(plan, !plan.jobs.expiring && pace_.puts_off_model());
  if (std::ranges::none_of(kinds_, [&](JobKind* kind) LOCKED { return kind->plan_alone(plan); }))
    plan_step(plan, step);

  // The leader would refuse a version that leaves out a stripe.
  step.publishes = step.through == state.catalog.last() &&
                   (step.through > state.published_through() || !expects_a_round());
  step.pace = pace_.memory();
  step.bulk_bytes_per_second = bulk_rate(plan);
  step.resting_writers = writers_.resting(plan.now());
  for (const JobKind* kind : kinds_) step.commands.push_back(kind->encoded_command());
  const bool has_work = (step.publishes && plan.rules.may_publish()) ||
                        step.through > share.through ||
                        !std::ranges::all_of(step.commands, &Bytes::empty);
  if (has_work) last_step_at_ = plan.now();
  return has_work ? std::optional(std::move(step)) : std::nullopt;
}

void Scheduler::observe(const Plan& plan) {
  const ledger::State& state = plan.state();
  const Activity& jobs = plan.jobs;
  const bool is_held = plan.gate_closed() &&
                       (jobs.checking || jobs.copying || (jobs.refreshing && jobs.awaits_refresh));
  // A save frees the log, and the memory of the cells that it seals.
  const bool awaits_save =
      jobs.saving && (jobs.log_is_too_long || ledger::is_for_room(state.refusal()));
  pace_.observe({.now = plan.now(),
                 .version = state.next_version(),
                 .pending = state.backlog.pending_entries,
                 .unstored = state.catalog.entries(plan.share.through, state.catalog.last()),
                 .nonzeros = state.latest() != nullptr ? state.latest()->figures.nonzeros : 0,
                 .full_admission = attempt_.version_entries(),
                 .workers = attempt_.workers->size(),
                 .gate_entries = entries_that_close_gate(plan.share.model.summary),
                 .opening = cp::can_check(plan.share.model) ? jobs.check_time : jobs.refresh_time,
                 .refresh = jobs.refresh_time,
                 .refreshes = jobs.refreshes,
                 .growth_to_window = jobs.growth_to_window,
                 .is_held = is_held,
                 .awaits_refresh = jobs.awaits_refresh || jobs.copying,
                 .is_starved = !is_held && !awaits_save && !plan.lacks_stripes(),
                 .turns_away = state.overload.queue_entries(state).has_value(),
                 .outgrew_window = jobs.outgrew_window});
}

void Scheduler::plan_step(Plan& plan, Step& step) {
  const Precedence& rules = plan.rules;
  for (JobKind* kind : kinds_) kind->plan(plan);
  if (rules.may_round() && !lacks_room_for_round(plan)) {
    step.through = round_end(attempt_, plan.through, pace_.puts_off_model());
    if (rules.is_load()) add_parts(attempt_, step.cuts, step.through);
    plan.through = step.through;
  }
  for (JobKind* kind : kinds_) kind->plan_with_round(plan);

  const bool is_cells_only =
      !plan.jobs.expiring && !rules.is_refresh_starting() && pace_.puts_off_model();
  const bool may_invite = rules.may_round() && (is_cells_only || plan.will_close_gate());
  const auto invitation = may_invite ? pace_.invitation() : std::nullopt;
  if (is_cells_only) {
    step.round = RoundKind::kCellsOnly;
  } else if (plan.may_stage_early) {
    step.round = RoundKind::kStagedEarly;
  }
  if (plan.through > plan.share.through) {
    throttle_waits_ = attempt_.site.rpc.throttle().waits();
    between_rounds_ = plan.now() - std::exchange(last_round_at_, plan.now());
    spdlog::debug("version {} takes {} entries{}", step.version, plan.round_entries(),
                  is_cells_only ? " of a load" : "");
  }
  invite(step, invitation);
  tell_of_hold(step, plan.missed_by_new_model ? std::nullopt : pace_.most_pending());
}

// All schedules count from the last round or job, so the longer ago that was, the less a delay
// means.
Duration Scheduler::longest_sleep() const {
  return std::clamp<Duration>((attempt_.env().now() - last_step_at_) / 20, 100ms, 1s);
}

// A version that adds no batch costs nearly as much as one that does.
bool Scheduler::expects_a_round() const {
  const ledger::Published* latest = attempt_.state().latest();
  return latest != nullptr && latest->attempt == attempt_.number &&
         between_rounds_ < kLongestWaitForRound &&
         attempt_.env().now() <
             last_round_at_ + std::min(2 * between_rounds_, kLongestWaitForRound);
}

// A sparse cluster's round has dozens of hops, each of which waits for the fullest link.
std::optional<double> Scheduler::bulk_rate(const Plan& plan) const {
  const Activity& jobs = plan.jobs;
  const bool is_fed = plan.now() < last_round_at_ + kLongestGapInFeed && !plan.pace.is_load() &&
                      plan.state().backlog.refusing.empty();
  const bool presses = jobs.presses || jobs.awaits_refresh || jobs.log_is_too_long ||
                       jobs.filling_host || plan.rules.lacks_files() ||
                       plan.state().catalog.needs_repair;
  if (!is_fed || presses || !attempt_.site.rpc.topology().is_sparse(attempt_.workers->size()))
    return std::nullopt;
  return bulk_rate_.bytes_per_second();
}

// It is repeated as long as it holds, and then taken back: an admission would make the version's
// check stale.
void Scheduler::invite(const Step& step, std::optional<Pace::Invitation> invitation) {
  const std::optional<NodeId> leader = attempt_.site.ledger.consensus().leader();
  if (!leader || !(invitation || has_invited_)) return;
  has_invited_ = invitation.has_value();
  ledger::PleaseAdmitMore request{attempt_.number};
  if (invitation) {
    request.after = step.through;
    request.least_entries = {invitation->least_entries};
    if (step.round == RoundKind::kCellsOnly) {
      const uint64_t admission = attempt_.version_entries();
      request.most_ahead = {admission + admitted_ahead(stored_cells(tallies_), admission)};
    }
    if (invitation->longest_wait) request.pause_seconds = {to_seconds(*invitation->longest_wait)};
  }
  attempt_.site.rpc.send(*leader, request);
}

// So that no batch waits long for a refresh: the leader admits it meanwhile, or turns it away.
void Scheduler::tell_of_hold(const Step& step, std::optional<uint64_t> most_pending) {
  const std::optional<NodeId> leader = attempt_.site.ledger.consensus().leader();
  const Time now = attempt_.env().now();
  const bool is_known =
      most_pending ? told_of_hold_at_ > now - ledger::VersionIsHeld::kRepeat : !told_of_hold_at_;
  if (!leader || is_known) return;
  told_of_hold_at_ = most_pending ? std::optional(now) : std::nullopt;
  attempt_.site.rpc.send(*leader,
                         ledger::VersionIsHeld{attempt_.number, step.version, most_pending});
}

void Scheduler::note_tallies(std::vector<Tally> tallies) {
  for (JobKind* kind : kinds_) kind->note_tallies(tallies_, tallies);
  tallies_ = std::move(tallies);
  const net::Topology& topology = attempt_.site.rpc.topology();
  if (!topology.is_sparse(tallies_.size())) return;
  const bool had_round = std::ranges::any_of(tallies_, &Tally::arrived);
  if (had_round && attempt_.site.rpc.throttle().waits() > throttle_waits_)
    bulk_rate_.note_round(attempt_.env().now() - last_round_at_);
  writers_.note_round(tallies_, *attempt_.workers, topology.writers(tallies_.size()),
                      attempt_.env().now());
}

}  // namespace tidecp::engine

#include "engine/jobs/flushes.h"

#include <spdlog/spdlog.h>

#include "cp/update/hosts.h"
#include "cp/update/owed.h"

namespace tidecp::engine {
namespace {

constexpr double kBesideRefresh = 1.75;  // Of cp::flush_urgency().

// It is above the most that haste gives a flush from its start.
constexpr double kPressing = 2.1;

// The hosts rest so many times as long as their last job took, unless it found rows that lag.
constexpr int kHostsRest = 8;

}  // namespace

void Flushes::plan(Plan& plan) {
  const cp::Model& model = plan.share.model;
  const bool refreshing = plan.jobs.refreshing;
  // The model of a refresh is about to replace this one, or is needed to open the gate.
  const bool pointless = plan.jobs.refresh_done || plan.jobs.awaits_refresh;
  const double urgency = pointless ? 0 : cp::flush_urgency(model);
  // A refresh would make the flush obsolete.
  if (!job_ && (!refreshing || urgency > kBesideRefresh)) {
    // Early hosts are solved from all of their cells.
    const bool awaited = plan.share.lacks_files ? cp::is_waiting(model) : cp::awaits_flush(model);
    command_.start = schedule_.take(plan.now(), {awaited, urgency >= 1, !plan.lacks_stripes()});
  }
  plan.jobs.presses |= urgency > kPressing;
  plan_end(plan, cp::is_waiting(model) ? urgency : 0);
}

void Flushes::plan_end(const Plan& plan, double urgency) {
  // It holds up the next round, but not the version that is on its way.
  const bool is_overdue = plan.lacks_stripes() && urgency > cp::kFlushOverdue;
  const bool is_done = job_ && job_->done();
  if (hosts_ && hosts_->done()) {
    command_.hosts = Action::kFinish;
  } else if (!hosts_ && is_done && job_->result() && job_->result()->calls_for_hosts &&
             !is_overdue && !plan.jobs.refreshing && plan.now() >= next_hosts_) {
    command_.hosts = Action::kStart;
    has_cancelled_ = false;
    return;
  } else if (hosts_ && !has_cancelled_) {
    const bool must_catch_up = urgency > kPressing && schedule_.is_far_behind();
    // A refresh solves the hosts too.
    if (!is_overdue && !must_catch_up && !plan.jobs.refreshing && !plan.jobs.awaits_refresh &&
        !plan.pace.puts_off_model())
      return;
    cancellation_.cancel();
    has_cancelled_ = true;
  }
  command_.catch_up = is_done && !is_overdue && schedule_.take_catch_up();
  command_.finish = (is_done && !command_.catch_up) || is_overdue;
}

void Flushes::plan_with_round(Plan& plan) {
  if (plan.through > plan.share.through) schedule_.note_round(plan.now());
}

bool Flushes::before_round(const Step& /*step*/) {
  if (command_.start) start();
  if (command_.hosts == Action::kStart) start_hosts();
  if (command_.hosts == Action::kFinish) finish_hosts();
  if (command_.catch_up) catch_up();
  return command_.finish && finish();
}

void Flushes::start() {
  worker_.share.model = cp::ready_for_flush(worker_.context().settings, worker_.share.model);
  frozen_cells_ = worker_.share.store.cells();
  // A flush may read old cells, but not while some are only on other nodes.
  auto flush = [model = worker_.share.model, cells = frozen_cells_,
                whole = !worker_.share.lacks_files,
                placement = worker_.share.placement](const Attempt& attempt, Team& team) {
    cp::Flushed flushed =
        cp::flush_rows(attempt.context(team, *placement), model, whole ? &cells : nullptr);
    send_ahead(attempt, team, flushed.after.rows);
    return flushed;
  };
  worker_.start(job_, std::move(flush));
}

void Flushes::start_hosts() {
  cp::Flushed flushed =
      locked(worker_.env(), [&]() LOCKED { return job_.value().peek(worker_.attempt); });
  auto solve = [model = std::move(flushed.after), placement = std::move(flushed.placement),
                cells = frozen_cells_](const Attempt& attempt, Team& team) {
    cp::Model solved = cp::check_hosts(attempt.context(team, placement), model, cells);
    send_ahead(attempt, team, solved.rows);
    return solved;
  };
  are_hosts_of_job_ = true;
  worker_.start(hosts_, cancellation_.allow(std::move(solve)));
}

void Flushes::finish_hosts() {
  auto [solved, took] = worker_.finish(hosts_);
  if (worker_.team.is_root()) {
    spdlog::debug("a check of the hosts {} after {:.3f} s", solved ? "ended" : "was cancelled",
                  to_seconds(took));
  }
  const bool lags = solved && solved->upkeep.is_suspect;
  next_hosts_ = worker_.env().now() + (lags ? 0 : kHostsRest) * took;
  if (are_hosts_of_job_) with_hosts_ = std::move(solved);
}

void Flushes::catch_up() {
  auto job = [flushed = take(), live = worker_.share.model, placement = worker_.share.placement](
                 const Attempt& attempt, Team& team) mutable {
    flushed = cp::catch_up_flush(attempt.context(team, *placement), std::move(flushed), live);
    send_ahead(attempt, team, flushed.after.rows);
    return std::move(flushed);
  };
  worker_.start(job_, std::move(job));
}

cp::Flushed Flushes::take() {
  auto [flushed, took] = worker_.finish(job_);
  frozen_cells_ = {};
  are_hosts_of_job_ = false;
  if (with_hosts_) flushed.after = *std::exchange(with_hosts_, {});
  if (worker_.team.is_root()) spdlog::debug("a flush took {:.3f} s", to_seconds(took));
  if (!flushed.has_caught_up && cp::awaits_flush(flushed.before)) schedule_.note_flush(took);
  return std::move(flushed);
}

// Returns whether any rows have changed.
bool Flushes::finish() {
  auto joined = cp::join(worker_.context(), take(), worker_.share.model);
  if (!joined) return false;
  worker_.share.model = *std::move(joined);
  return true;
}

}  // namespace tidecp::engine

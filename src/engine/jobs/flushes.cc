#include "engine/jobs/flushes.h"

#include <spdlog/spdlog.h>

#include "cp/update/owed.h"

namespace tidecp::engine {
namespace {

constexpr double kBesideRefresh = 1.75;  // Of cp::flush_urgency().

}  // namespace

void Flushes::plan(Plan& plan) {
  const cp::Model& model = plan.share.model;
  const bool refreshing = plan.jobs.refreshing;
  // The model of a refresh is about to replace this one, or is needed to open the gate.
  const bool pointless = plan.jobs.refresh_has_model || (plan.gate_closed() && refreshing);
  const double urgency = pointless ? 0 : cp::flush_urgency(model);
  // Any refresh may turn out to be a full one, which would make the flush obsolete.
  if (!job_ && (!refreshing || urgency > kBesideRefresh)) {
    // Early hosts are solved from all of their cells.
    const bool awaited = plan.share.lacks_files ? cp::is_waiting(model) : cp::awaits_flush(model);
    command_.start = schedule_.take(plan.now(), {awaited, urgency >= 1, !plan.lacks_stripes()});
  }
  command_.finish =
      (job_ && job_->done()) || (cp::is_waiting(model) && urgency > cp::kFlushOverdue);
}

void Flushes::plan_with_round(Plan& plan) {
  if (plan.through > plan.share.through) schedule_.note_round(plan.now());
}

bool Flushes::before_round(const Step& /*step*/) {
  if (command_.start) start();
  return command_.finish && finish();
}

void Flushes::start() {
  worker_.share.model = cp::ready_for_flush(worker_.context().settings, worker_.share.model);
  // A flush may read old cells, but not while some are only on other nodes.
  auto flush = [model = worker_.share.model, cells = worker_.share.store.cells(),
                whole = !worker_.share.lacks_files,
                placement = worker_.share.placement](const Attempt& attempt, Team& team) {
    cp::Flushed flushed =
        cp::flush(attempt.context(team, *placement), model, whole ? &cells : nullptr);
    send_ahead(attempt, team, flushed.after.rows);
    return flushed;
  };
  worker_.start(job_, std::move(flush));
}

// Returns whether any rows have changed.
bool Flushes::finish() {
  auto [flushed, took] = worker_.finish(job_);
  if (worker_.team.is_root()) spdlog::debug("a flush took {:.3f} s", to_seconds(took));
  if (cp::awaits_flush(flushed.before)) schedule_.note_flush(took);
  auto joined = cp::join(worker_.context(), std::move(flushed), worker_.share.model);
  if (!joined) return false;
  worker_.share.model = *std::move(joined);
  return true;
}

}  // namespace tidecp::engine

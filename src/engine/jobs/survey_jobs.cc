#include "engine/jobs/survey_jobs.h"

namespace tidecp::engine {

uint64_t stored_nonzeros(const Plan& plan) {
  uint64_t stored = 0;
  for (const Tally& it : plan.tallies) stored += it.cells.nonzeros;
  const ledger::Published* const latest = plan.state().latest();
  return std::max<uint64_t>(stored, latest != nullptr ? latest->figures.nonzeros : 0);
}

void SurveyJobs::collect() {
  if (surveys_.collect(worker_.attempt)) schedule_.note_change();
  std::optional<Time>& surveyed_at = worker_.progress.surveyed_at;
  surveyed_at = surveys_.full_ended_at().value_or(surveyed_at.value_or(worker_.env().now()));
}

void SurveyJobs::plan(Plan& plan) {
  if (plan.rules.lacks_files()) return;
  const ledger::State& state = plan.state();
  if (plan.attempt.settings.schema.is_flows()) command_.start = take_start(plan);
  command_.republish =
      !plan.unpublished && (state.findings.book->awaits_version(state.latest_version()) ||
                            state.history.awaits_version(state));
}

SurveyStart SurveyJobs::take_start(const Plan& plan) {
  const ledger::State& state = plan.state();
  // A backlog may put off the first version for long, and scans do not wait for that.
  const ledger::Published none;
  const ledger::Published& latest = state.latest() != nullptr ? *state.latest() : none;
  const ledger::Figures& figures = latest.figures;
  const Time now = plan.now();
  SurveyState surveys = surveys_.state();
  surveys.history = state.history.next_serial;
  surveys.has_published = latest.attempt == plan.attempt.number;
  surveys.since_full = now - worker_.progress.surveyed_at.value_or(now);
  const uint64_t known_good =
      state.findings.known_good_stamp(worker_.attempt.site.ledger.wall_seconds()) +
      state.networks.checksum();
  return schedule_.take_start(
      {.now = now,
       .surveys = surveys,
       .nonzeros = stored_nonzeros(plan),
       .workers = plan.attempt.workers->size(),
       .quiet = state.backlog.pending_entries == 0 ? now - plan.last_round_at : 0s,
       .awaits_refresh = plan.jobs.awaits_refresh,
       .expiring = plan.jobs.expiring,
       .loading = state.latest() == nullptr || plan.pace.is_load(),
       .stamp = hash(figures.window_start.value_or(Key()), latest.batches + known_good) ^
                hash({figures.next_component_id, figures.fit_is_exact})});
}

void SurveyJobs::note_tallies(std::span<const Tally> /*before*/, std::span<const Tally> now) {
  for (const Tally& tally : now) {
    if (tally.arrived > 0) schedule_.note_round(tally.arrived, tally.newest_time);
  }
}

bool SurveyJobs::before_round(const Step& /*step*/) {
  if (command_.start.any()) {
    worker_.env().locked([&]() LOCKED {
      surveys_.start(worker_.attempt, ++worker_.jobs_started, command_.start, worker_.share);
    });
  }
  return command_.republish;
}

void SurveyJobs::note_changes(const tensor::Cells& changes) {
  if (worker_.attempt.settings.schema.is_flows()) surveys_.note_changes(changes);
}

}  // namespace tidecp::engine

#include "engine/jobs/survey_jobs.h"

namespace tidecp::engine {

void SurveyJobs::collect() {
  if (surveys_.collect(shop_.attempt)) shop_.conductor.note_unfinished_survey();
  std::optional<Time>& surveyed_at = shop_.progress.surveyed_at;
  surveyed_at = surveys_.full_ended_at().value_or(surveyed_at.value_or(shop_.env().now()));
}

void SurveyJobs::describe(Situation& now) {
  const ledger::Published* latest = shop_.attempt.state().latest();
  now.surveys = surveys_.state();
  now.surveys.history = shop_.attempt.state().history.next_serial;
  now.surveys.has_published = latest != nullptr && latest->attempt == shop_.attempt.number;
  const Time time = shop_.env().now();
  now.surveys.since_full = time - shop_.progress.surveyed_at.value_or(time);
}

bool SurveyJobs::before_round(const Step& step) {
  if (step.start_survey.any()) {
    shop_.env().locked([&]() LOCKED {
      surveys_.start(shop_.attempt, ++shop_.jobs_started, step.start_survey, shop_.share);
    });
  }
  return step.republish;
}

void SurveyJobs::note_changes(const tensor::Cells& changes) {
  if (shop_.attempt.settings.schema.is_flows()) surveys_.note_changes(changes);
}

}  // namespace tidecp::engine

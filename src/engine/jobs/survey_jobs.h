#pragma once

#include "engine/jobs/worker_state.h"
#include "engine/scheduler/job_kind.h"
#include "engine/survey/surveys.h"

namespace tidecp::engine {

// Of all workers. During a load the latest version has far fewer.
uint64_t stored_nonzeros(const Plan& plan) LOCKED;

struct SurveyCommand {
  SurveyStart start;
  bool republish = false;  // Publish a version, though only the ledger has news.
};

// Looks for scans and beacons in the share as it was before the step.
class SurveyJobs : public CommandedJob<SurveyCommand> {
 public:
  explicit SurveyJobs(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "a survey"; }
  void collect() override LOCKED;
  void plan(Plan& plan) override LOCKED;
  void note_tallies(std::span<const Tally> before, std::span<const Tally> now) override LOCKED;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

  bool is_late() const { return surveys_.is_late(worker_.env().now(), worker_.gate_closed()); }

 private:
  SurveyStart take_start(const Plan& plan) LOCKED;

  WorkerState& worker_;
  Surveys surveys_;
  SurveySchedule schedule_;
};

}  // namespace tidecp::engine

#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"
#include "engine/survey/surveys.h"

namespace tidecp::engine {

// Looks for scans and beacons in the share as it was before the step.
class SurveyJobs : public JobKind {
 public:
  explicit SurveyJobs(Workshop& shop) : shop_(shop) {}

  std::string_view name() const override { return "a survey"; }
  void collect() override LOCKED;
  void describe(Situation& now) override LOCKED;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

  bool is_late() const { return surveys_.is_late(shop_.env().now()); }

 private:
  Workshop& shop_;
  Surveys surveys_;
};

}  // namespace tidecp::engine

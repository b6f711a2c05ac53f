#pragma once

#include "cp/gate.h"
#include "cp/search/audit.h"
#include "engine/attempt/share.h"
#include "engine/attempt/site.h"
#include "engine/attempt/tally.h"
#include "engine/save/checkpoint.h"
#include "engine/survey/survey_schedule.h"
#include "engine/window/retention.h"

namespace tidecp::engine {

// What all workers do next. The root decides, and broadcasts it.
struct Step {
  Version version = 0;       // The one being computed.
  bool open_window = false;  // Let the share have none. Such a step does nothing else.
  bool start_checkpoint = false;
  SaveScope save;           // What that save includes.
  bool start_swap = false;  // Take up the files that the last save has sealed, in a job.
  bool finish_swap = false;
  std::optional<uint64_t> start_verify;  // With this seed.
  SurveyStart start_survey;
  bool start_copy = false;  // Copy the files that workers lack to their disks, in a job.
  bool finish_copy = false;
  bool republish = false;              // Publish a version, even if only the ledger has news.
  bool start_flush = false;            // Solve the rows for the changes that wait, in a job.
  bool finish_flush = false;           // Wait for that job, and add its step to the model.
  std::optional<cp::Reading> reading;  // Correct the fit by what the refresh has measured.
  bool replay_refresh = false;         // Bring its model up to date, still in the background.
  bool finish_refresh = false;
  std::optional<WindowCheck> window_check;
  std::optional<uint64_t> start_refresh;  // With this seed.
  bool in_full = false;                   // That refresh is a full one.
  partition::Edits spread;                // Cut the sources that the round will find heavy.
  ledger::StripeNumber through = 0;       // Run a round on the stripes up to this one.
  bool cells_only = false;                // It leaves the model to the next refresh.
  bool may_stage_early = false;           // It may stage its rows before its last sum.
  bool finish_rebalance = false;
  std::optional<partition::Limits> start_rebalance;
  bool finish_audit = false;
  std::optional<cp::Depth> start_audit;  // Audit the live model, in a job beside the refresh.
  double stream_pace = 0;                // For whichever worker is the root of the next attempt.
};

}  // namespace tidecp::engine

#pragma once

#include "cp/update/waiting.h"
#include "engine/jobs/worker_state.h"
#include "engine/model/flush_schedule.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

struct FlushCommand {
  bool start = false;
  bool finish = false;  // Wait for the job, even if it has only just started.
};

// Solves the rows for the changes that wait (cp/update/waiting.h).
class Flushes : public CommandedJob<FlushCommand> {
 public:
  explicit Flushes(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "a flush"; }
  void plan(Plan& plan) override LOCKED;
  void plan_with_round(Plan& plan) override LOCKED;
  bool before_round(const Step& step) override;

 private:
  void start();
  bool finish();

  WorkerState& worker_;
  FlushSchedule schedule_{worker_.env().now()};
  std::optional<Job<cp::Flushed>> job_;
};

}  // namespace tidecp::engine

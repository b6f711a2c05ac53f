#pragma once

#include "cp/update/waiting.h"
#include "engine/jobs/worker_state.h"
#include "engine/model/flush_schedule.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

struct FlushCommand {
  bool start = false;
  Action hosts = Action::kNone;
  bool catch_up = false;  // Have the flush take in what it has missed, beside the rounds.
  bool finish = false;    // Wait for the flush, even if it has only just started.
};

// Solves the rows for the changes that wait (cp/update/waiting.h). A second job may then solve the
// hosts from all cells. That takes far longer, so it gets a bounded share of the time, and the
// flush is joined without it before the rounds would have to wait.
class Flushes : public CommandedJob<FlushCommand> {
 public:
  explicit Flushes(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "a flush"; }
  void plan(Plan& plan) override LOCKED;
  void plan_with_round(Plan& plan) override LOCKED;
  bool before_round(const Step& step) override;

 private:
  void plan_end(const Plan& plan, double urgency) LOCKED;
  void start();
  void catch_up();
  void start_hosts();
  void finish_hosts();
  bool finish();
  cp::Flushed take();

  WorkerState& worker_;
  FlushSchedule schedule_{worker_.env().now()};
  std::optional<Job<cp::Flushed>> job_;
  tensor::Cells frozen_cells_;  // Of that job.
  std::optional<Job<std::optional<cp::Model>>> hosts_;
  Cancellation cancellation_;
  bool are_hosts_of_job_ = false;        // Or else that flush was joined without them.
  std::optional<cp::Model> with_hosts_;  // What takes the place of its model.
  Time next_hosts_;
  bool has_cancelled_ = false;  // On the root.
};

}  // namespace tidecp::engine

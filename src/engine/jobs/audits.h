#pragma once

#include "engine/jobs/worker_state.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

struct AuditCommand {
  bool finish = false;
  std::optional<cp::Depth> start;
};

// The audit of the live model that keeps the gate open while a refresh is busy with all cells, or
// cannot start.
class Audits : public CommandedJob<AuditCommand> {
 public:
  explicit Audits(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "an audit"; }
  void describe(const Plan& plan, Activity& jobs) override LOCKED;
  void plan(Plan& plan) override LOCKED;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

 private:
  void start(cp::Depth depth);
  bool finish();

  WorkerState& worker_;
  std::optional<Job<cp::Model>> job_;
  std::shared_ptr<const cp::Watch> frozen_watch_;  // The watch that the job began with.
  ledger::StripeNumber frozen_through_ = 0;        // The last stripe that the job has.
  ChangeList missed_;                              // The changes since that stripe.
};

}  // namespace tidecp::engine

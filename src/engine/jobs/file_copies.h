#pragma once

#include "engine/jobs/worker_state.h"
#include "engine/save/deferral.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

// After a recovery, jobs restore the periods that were deferred, a few at a time. The last copies
// the sealed files of adopted tiles to their new owners' disks.
class FileCopies : public CommandedJob<Action> {
 public:
  explicit FileCopies(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "copying files"; }
  void describe(const Plan& plan, Activity& jobs) override LOCKED;
  void plan(Plan& plan) override LOCKED;
  bool before_round(const Step& step) override;

 private:
  void join_deferred();

  WorkerState& worker_;
  std::optional<Job<DeferredCells>> restoring_;
  std::optional<Job<bool>> job_;
  Duration restored_for_{};
};

}  // namespace tidecp::engine

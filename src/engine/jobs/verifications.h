#pragma once

#include "engine/jobs/worker_state.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

// Refits the latest version's cells, for a request that waits at the root. The command is
// the seed with which to start.
class Verifications : public CommandedJob<std::optional<uint64_t>> {
 public:
  explicit Verifications(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "a verification"; }
  void collect() override LOCKED;
  void plan(Plan& plan) override LOCKED;
  bool before_round(const Step& step) override;

 private:
  WorkerState& worker_;
  std::optional<Job<std::optional<cp::Verification>>> job_;  // It gives none if it lacked room.
};

}  // namespace tidecp::engine

#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// Writes checkpoints of the share as it was before the step.
class Saves : public JobKind {
 public:
  explicit Saves(Workshop& shop) : shop_(shop) {}

  void collect() override;
  void describe(Situation& now) override;
  bool before_round(const Step& step) override;

  // Waits until no save is under way.
  void await_end();

 private:
  Workshop& shop_;
  std::optional<Job<bool>> job_;
};

}  // namespace tidecp::engine

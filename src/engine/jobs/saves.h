#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// Writes checkpoints of the share as it was before the step, and then puts the files that they
// have sealed under the live share.
class Saves : public JobKind {
 public:
  explicit Saves(Workshop& shop) : shop_(shop) {}

  void collect() override LOCKED;
  void describe(Situation& now) override LOCKED;
  bool before_round(const Step& step) override;

  // Waits until no save is under way.
  void await_end();

 private:
  bool swap_files();

  Workshop& shop_;
  std::optional<Job<SaveOutcome>> job_;
  bool has_saved_ = false;       // See Situation.
  bool has_seen_files_ = false;  // Some worker may use one.
};

}  // namespace tidecp::engine

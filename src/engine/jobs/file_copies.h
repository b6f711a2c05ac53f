#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"
#include "engine/save/deferral.h"

namespace tidecp::engine {

// After a recovery, one job restores the periods that were deferred. The next copies the sealed
// files of adopted tiles to their new owners' disks.
class FileCopies : public JobKind {
 public:
  explicit FileCopies(Workshop& shop) : shop_(shop) {}

  std::string_view name() const override { return "copying files"; }
  void describe(Situation& now) override;
  bool before_round(const Step& step) override;

 private:
  void join_deferred();

  Workshop& shop_;
  std::optional<Job<DeferredCells>> restoring_;
  std::optional<Job<bool>> job_;
};

}  // namespace tidecp::engine

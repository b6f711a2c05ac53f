#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// Refits the latest version's cells, for a request that waits at the root.
class Verifications : public JobKind {
 public:
  explicit Verifications(Workshop& shop) : shop_(shop) {}

  std::string_view name() const override { return "a verification"; }
  void collect() override LOCKED;
  void describe(Situation& now) override;
  bool before_round(const Step& step) override;

 private:
  Workshop& shop_;
  std::optional<Job<std::optional<cp::Verification>>> job_;  // It gives none if it lacked room.
};

}  // namespace tidecp::engine

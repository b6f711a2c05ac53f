#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// Reads the old bins of adopted tiles from the checkpoints, a few at a time.
class ArrearsReads : public JobKind {
 public:
  explicit ArrearsReads(Workshop& shop) : shop_(shop) {}

  void describe(Situation& now) override;
  bool before_round(const Step& step) override;

 private:
  void start();
  bool finish();

  Workshop& shop_;
  std::optional<Job<std::vector<Arrears::Payment>>> job_;
};

}  // namespace tidecp::engine

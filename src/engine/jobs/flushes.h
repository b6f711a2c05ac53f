#pragma once

#include "cp/update/waiting.h"
#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// Solves the rows for the changes that wait (cp/update/waiting.h).
class Flushes : public JobKind {
 public:
  explicit Flushes(Workshop& shop) : shop_(shop) {}

  std::string_view name() const override { return "a flush"; }
  void describe(Situation& now) override;
  bool before_round(const Step& step) override;

 private:
  void start();
  bool finish();

  Workshop& shop_;
  std::optional<Job<cp::Flushed>> job_;
};

}  // namespace tidecp::engine

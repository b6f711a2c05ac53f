#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// The audit of the live model that keeps the gate open while a refresh is busy with all cells, or
// cannot start.
class Audits : public JobKind {
 public:
  explicit Audits(Workshop& shop) : shop_(shop) {}

  std::string_view name() const override { return "an audit"; }
  void describe(Situation& now) override;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

 private:
  void start(cp::Depth depth);
  bool finish();

  Workshop& shop_;
  std::optional<Job<cp::Model>> job_;
  std::shared_ptr<const cp::Watch> frozen_watch_;  // The watch that the job began with.
  ledger::StripeNumber frozen_through_ = 0;        // The last stripe that the job has.
  ChangeList missed_;                              // The changes since that stripe.
};

}  // namespace tidecp::engine

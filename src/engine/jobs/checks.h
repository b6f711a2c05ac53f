#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// The checks of the live model that keep the gate open (cp/search/check.h).
class Checks : public JobKind {
 public:
  explicit Checks(Workshop& shop) : shop_(shop) {}

  std::string_view name() const override { return "a check"; }
  void describe(Situation& now) override;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

 private:
  void start(cp::Depth depth);
  bool finish();

  Workshop& shop_;
  std::optional<Job<cp::Checked>> job_;
  std::shared_ptr<const cp::Watch> frozen_watch_;  // The watch that the job began with.
  ledger::StripeNumber frozen_through_ = 0;        // The last stripe that the job has.
  ChangeList missed_;                              // The changes since that stripe.
};

}  // namespace tidecp::engine

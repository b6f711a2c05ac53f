#pragma once

#include "cp/search/refresh.h"
#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// The refresh that runs beside the rounds, from its start until its model is taken over.
class Refreshes : public JobKind {
 public:
  explicit Refreshes(Workshop& shop) : shop_(shop) {}

  std::string_view name() const override { return "a refresh"; }
  void describe(Situation& now) override;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

  bool is_expiring() const { return expiry_ != nullptr; }
  bool is_running() const { return job_.has_value(); }

  // Starts a full refresh without the cells before `first_kept`. The share loses them when it ends.
  void expire(Key first_kept, uint64_t seed);

  void set_priority(uint64_t round_entries, bool survey_is_late) const;

 private:
  void start(uint64_t seed, bool in_full);
  void replay(uint64_t seed);
  void finish();
  cp::Refreshed take();

  Workshop& shop_;
  std::optional<Job<cp::Refreshed>> job_;
  ChangeList missed_;                        // Since the job was started.
  ledger::StripeNumber frozen_through_ = 0;  // The last stripe that the job has.
  std::shared_ptr<bool> sweeping_;           // Whether the job has become a full refresh.
  std::shared_ptr<Expiry> expiry_;           // Set if the job leaves out expired cells.
  // What the job has measured, until a step takes it.
  std::shared_ptr<std::optional<cp::Reading>> reading_ =
      std::make_shared<std::optional<cp::Reading>>();
};

}  // namespace tidecp::engine

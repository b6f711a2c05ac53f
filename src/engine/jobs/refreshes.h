#pragma once

#include "base/urgent_work.h"
#include "cp/search/refresh.h"
#include "engine/jobs/worker_state.h"
#include "engine/model/refresh_schedule.h"
#include "engine/scheduler/job_kind.h"
#include "engine/window/retention.h"

namespace tidecp::engine {

struct RefreshCommand {
  bool replay = false;  // Bring its model up to date, still in the background.
  bool finish = false;
  std::optional<uint64_t> start;  // With this seed.
};

// The refresh that runs beside the rounds, from its start until its model is taken over.
class Refreshes : public CommandedJob<RefreshCommand> {
 public:
  explicit Refreshes(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "a refresh"; }
  void describe(const Plan& plan, Activity& jobs) override LOCKED;
  void plan(Plan& plan) override LOCKED;
  void plan_with_round(Plan& plan) override LOCKED;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

  bool is_expiring() const { return expiry_ != nullptr; }
  bool is_running() const { return job_.has_value(); }
  std::optional<Time> running_since() const {
    return job_ ? std::optional(started_at_) : std::nullopt;
  }

  // Starts a full refresh without the cells before `first_kept`. The share loses them when it ends.
  void expire(Key first_kept, uint64_t seed);

  void set_priority(uint64_t round_entries, bool is_checking, bool survey_is_late) const;

 private:
  bool is_due(const Plan& plan) const LOCKED;
  void start(uint64_t seed);
  void replay();
  bool finish();
  std::optional<cp::Refreshed> take();

  WorkerState& worker_;
  RefreshSchedule schedule_ GUARDED{worker_.attempt};
  bool may_be_stale_ = false;  // On the root: no version waited for the job when it began.
  std::optional<Job<std::optional<cp::Refreshed>>> job_;
  Cancellation cancellation_;
  const UrgentWork::Flag is_urgent_ = std::make_shared<std::atomic<bool>>();
  Time started_at_;
  ChangeList missed_;                        // Since the job was started.
  ledger::StripeNumber frozen_through_ = 0;  // The last stripe that the job has.
  std::shared_ptr<Expiry> expiry_;           // Set if the job leaves out expired cells.
};

}  // namespace tidecp::engine

#pragma once

#include "cp/search/check.h"
#include "engine/jobs/worker_state.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

// The checks of the live model, which keep the gate open. They run beside the rounds and beside a
// refresh, so a version waits for a refresh only if a check has failed or none can be made.
class Checks : public CommandedJob<Action> {
 public:
  explicit Checks(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "a check"; }
  void describe(const Plan& plan, Activity& jobs) override LOCKED;
  void plan(Plan& plan) override LOCKED;
  void plan_with_round(Plan& plan) override LOCKED;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

  std::optional<Time> running_since() const {
    return job_ ? std::optional(started_at_) : std::nullopt;
  }

 private:
  struct Outcome {
    cp::Checked checked;
    bool has_failed = false;
  };

  bool is_obsolete() const { return frozen_watch_ != worker_.share.model.watch; }
  bool nears_closing(const cp::Summary& summary) const;
  void start();
  bool finish();

  WorkerState& worker_;
  std::optional<Job<std::optional<Outcome>>> job_;
  Cancellation cancellation_;
  Time started_at_;
  std::shared_ptr<const cp::Watch> frozen_watch_;  // The watch that the job began with.
  ledger::StripeNumber frozen_through_ = 0;        // The last stripe that the job has.
  ChangeList missed_;                              // The changes since that stripe.
  bool has_all_cells_ = false;                     // The job has, or the last one had.
  bool has_failed_ = false;  // That one left its own model's gate closed, and it still is.
  Duration took_{};          // By the last one.

  // The root's schedule, in entries.
  uint64_t unchecked_ = 0;     // Since the last check began.
  uint64_t during_check_ = 0;  // What has lately come during one.
  uint64_t last_round_ = 0;
};

// Collective. Checks a model of the share's cells. `recent` are the changes that its watch lacks.
cp::Checked check_share(const Attempt& attempt, Team& team, const Share& share,
                        const cp::Model& model, const tensor::Cells& recent);

}  // namespace tidecp::engine

#pragma once

#include "cp/search/check.h"
#include "engine/jobs/worker_state.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

struct CheckCommand {
  Action check = Action::kNone;
  Action probe = Action::kNone;  // Beside that check.
};

// The checks of the live model, which keep the gate open. They run beside the rounds and beside a
// refresh, so a version waits for a refresh only if a check has failed or none can be made.
//
// A check that looks at all cells may outlast the gate's room. Probes then go on beside it.
class Checks : public CommandedJob<CheckCommand> {
 public:
  explicit Checks(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "a check"; }
  void describe(const Plan& plan, Activity& jobs) override LOCKED;
  void plan(Plan& plan) override LOCKED;
  void plan_with_round(Plan& plan) override LOCKED;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

  std::optional<Time> running_since() const {
    return check_.job ? std::optional(check_.started_at) : std::nullopt;
  }

 private:
  struct Outcome {
    cp::Checked checked;
    bool has_failed = false;
  };

  struct Run {
    std::optional<Job<std::optional<Outcome>>> job;
    Cancellation cancellation;
    Time started_at;
    ledger::StripeNumber through = 0;  // The last stripe that the job has.
    ChangeList missed;                 // The changes since that stripe.
  };

  // Whether a refresh has replaced the model that the jobs began with.
  bool are_obsolete() const { return watch_ != worker_.share.model.watch; }
  bool runs_out_of_room(const cp::Summary& summary) const;
  bool has_round_ahead(const Plan& plan) const LOCKED;
  void plan_end(const Plan& plan) LOCKED;
  void start(Run& run, std::optional<Key> whole_from);
  std::optional<Outcome> finish(Run& run);
  bool finish_check();

  WorkerState& worker_;
  Run check_;
  Run probe_;
  std::shared_ptr<const cp::Watch> watch_;  // The live model's, while a job runs.
  bool has_all_cells_ = false;              // The check has, or the last one had.
  bool has_failed_ = false;  // That one left its own model's gate closed, and it still is.
  bool may_probe_ = false;   // Beside this check: none has failed yet.
  Duration took_{};          // By the last job,
  Duration probe_took_{};    // and the last that did not look.

  // The root's schedule, in entries.
  uint64_t unchecked_ = 0;     // Since the last job began.
  uint64_t during_check_ = 0;  // What has lately come during one.
  uint64_t last_round_ = 0;
};

// Collective. Checks a model of the share's cells. `recent` are the changes that its watch lacks.
// Given `whole_from`, it only probes.
cp::Checked check_share(const Attempt& attempt, Team& team, const Share& share,
                        const cp::Model& model, const tensor::Cells& recent,
                        std::optional<Key> whole_from = {});

}  // namespace tidecp::engine

#pragma once

#include "engine/jobs/worker_state.h"
#include "engine/model/upkeep.h"
#include "engine/save/checkpoint.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

struct SaveCommand {
  std::optional<SaveScope> start;
  Action swap = Action::kNone;
};

// One job writes checkpoints of the share as it was before the step. A second, the *swap*, then
// puts the files that those have sealed under a snapshot, from which the live share takes them.
class Saves : public CommandedJob<SaveCommand> {
 public:
  explicit Saves(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "a save"; }
  void collect() override LOCKED;
  void describe(const Plan& plan, Activity& jobs) override LOCKED;
  void plan(Plan& plan) override LOCKED;
  void plan_with_round(Plan& plan) override LOCKED;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

  // Waits until no save is under way. The caller may then change the share's times.
  void await_end();

 private:
  struct Swapped {
    tensor::CellStore store;
    bool has_news = false;  // On any worker.
  };

  bool follow_load(const Plan& plan) LOCKED;
  std::optional<SaveScope> take_start(const Plan& plan) LOCKED;
  bool saves_as_in_load() const { return worker_.env().now() < load_ends_at_; }
  bool is_log_too_long(const Plan& plan) const LOCKED;
  bool is_quiet(const Plan& plan) const LOCKED;
  bool awaits_swap() const { return has_saved_ && has_seen_files_ && !job_; }

  void start_swap();
  bool finish_swap();

  WorkerState& worker_;
  Priority priority_ = Priority::kBackground;  // Of the jobs that this step starts.
  std::optional<Job<SaveOutcome>> job_;
  bool has_saved_ = false;       // A save has ended, and the swap of its files has not begun.
  bool has_seen_files_ = false;  // Some worker may use one.

  std::optional<Job<Swapped>> swap_;
  tensor::Runs missed_;                       // The changes since the swap's snapshot.
  std::optional<tensor::Times> swap_window_;  // That snapshot's, unless it is void.
  int swaps_left_ = 0;

  // The root's schedule.
  std::optional<SaveOutcome> last_save_;  // Of this attempt, since files could be written.
  Time saved_at_ = worker_.env().now();
  Duration took_{};
  Time not_before_;
  Time load_ends_at_;
  double load_growth_ = 1;
  Upkeep idle_saves_;
};

}  // namespace tidecp::engine

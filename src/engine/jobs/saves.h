#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// One job writes checkpoints of the share as it was before the step. A second, the *swap*, then
// puts the files that those have sealed under a snapshot, from which the live share takes them.
class Saves : public JobKind {
 public:
  explicit Saves(Workshop& shop) : shop_(shop) {}

  std::string_view name() const override { return "a save"; }
  void collect() override LOCKED;
  void describe(Situation& now) override LOCKED;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

  // Waits until no save is under way. The caller may then change the share's times.
  void await_end();

 private:
  struct Swapped {
    tensor::CellStore store;
    bool has_news = false;  // On any worker.
  };

  void start_swap();
  bool finish_swap();

  Workshop& shop_;
  std::optional<Job<SaveOutcome>> job_;
  bool has_saved_ = false;       // See Situation.
  bool has_seen_files_ = false;  // Some worker may use one.

  std::optional<Job<Swapped>> swap_;
  tensor::Runs missed_;                       // The changes since the swap's snapshot.
  std::optional<tensor::Times> swap_window_;  // That snapshot's, unless it is void.
  int swaps_left_ = 0;
};

}  // namespace tidecp::engine

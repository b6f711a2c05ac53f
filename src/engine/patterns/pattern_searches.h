#pragma once

#include "engine/jobs/worker_state.h"
#include "engine/patterns/pattern_schedule.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::patterns {
class Detector;
}

namespace tidecp::engine {

struct PatternCommand {
  bool start = false;
  bool may_read_again = false;
  bool is_hurried = false;
  bool republish = false;  // Publish a version, though only the patterns have changed.
};

// Looks for patterns in the share as it was before the step, and the root records them.
class PatternSearches : public CommandedJob<PatternCommand> {
 public:
  explicit PatternSearches(WorkerState& worker);

  std::string_view name() const override { return "a search for patterns"; }
  void collect() override LOCKED;
  void plan(Plan& plan) override LOCKED;
  void note_tallies(std::span<const Tally> before, std::span<const Tally> now) override LOCKED;
  bool before_round(const Step& step) override;
  void note_changes(const tensor::Cells& changes) override;

 private:
  WorkerState& worker_;
  std::shared_ptr<patterns::Detector> detector_;
  std::optional<Job<PatternSchedule::Outcome>> job_;
  std::set<uint64_t> changed_;  // The bins that have had rows since the last search began.
  ChangeList late_;             // Those rows, if their bins lie before `closed_end_`,
  size_t late_pieces_ = 0;      // unless they are too many.
  // The end of the periods that are closed, or that the running search closes.
  std::shared_ptr<std::atomic<uint64_t>> closed_end_ = std::make_shared<std::atomic<uint64_t>>(0);
  PatternSchedule schedule_;
};

}  // namespace tidecp::engine

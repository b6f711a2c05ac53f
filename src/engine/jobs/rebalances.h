#pragma once

#include "engine/balance/hand_over.h"
#include "engine/balance/rebalance.h"
#include "engine/balance/rebalance_schedule.h"
#include "engine/balance/speed_watch.h"
#include "engine/jobs/worker_state.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

struct RebalanceCommand {
  partition::Edits spread;  // Cut the sources that the round will find heavy.
  bool finish = false;
  std::optional<partition::Limits> start;
};

// Moves tiles: those of heavy sources before a round, and others in a job.
class Rebalances : public CommandedJob<RebalanceCommand> {
 public:
  explicit Rebalances(WorkerState& worker) : worker_(worker) {}

  std::string_view name() const override { return "moving tiles"; }
  void describe(const Plan& plan, Activity& jobs) override LOCKED;
  void plan_with_round(Plan& plan) override LOCKED;
  void note_tallies(std::span<const Tally> before, std::span<const Tally> now) override LOCKED;
  bool before_round(const Step& step) override;
  bool after_round(const Step& step) override;
  void note_entries(std::vector<tensor::PackedEntries>& entries) override;

  // The share has lost cells that a job which is under way still has.
  void note_dropped_cells();

 private:
  void spread_heavy_sources(const partition::Edits& edits);
  void start(const partition::Limits& limits);
  bool finish();

  WorkerState& worker_;
  RebalanceSchedule schedule_ GUARDED{worker_.attempt};
  SpeedWatch speeds_ GUARDED{worker_.attempt};
  bool has_finished_ = false;  // In the last step.
  std::optional<Job<Rebalanced>> job_;
  std::optional<HandOver> hand_over_;  // Of that job.
};

}  // namespace tidecp::engine

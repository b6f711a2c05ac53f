#pragma once

#include "engine/balance/hand_over.h"
#include "engine/balance/rebalance.h"
#include "engine/jobs/job_kind.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// Moves tiles: those of heavy sources before a round, and others in a job.
class Rebalances : public JobKind {
 public:
  explicit Rebalances(Workshop& shop) : shop_(shop) {}

  std::string_view name() const override { return "moving tiles"; }
  void describe(Situation& now) override;
  bool before_round(const Step& step) override;
  bool after_round(const Step& step) override;
  void note_entries(std::vector<tensor::Entries>& entries) override;

  // The share has lost cells that a job which is under way still has.
  void note_dropped_cells();

 private:
  void spread_heavy_sources(const partition::Edits& edits);
  void start(const partition::Limits& limits);
  bool finish();

  Workshop& shop_;
  std::optional<Job<Rebalanced>> job_;
  std::optional<HandOver> hand_over_;  // Of that job.
};

}  // namespace tidecp::engine

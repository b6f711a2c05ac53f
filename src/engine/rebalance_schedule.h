#pragma once

#include "engine/step.h"

namespace tidecp::engine {

// When the root calls for a rebalance. Use it under the node's lock.
class RebalanceSchedule {
 public:
  explicit RebalanceSchedule(const Attempt& attempt) : attempt_(attempt) {}

  // The limits for a rebalance, if the workers' latest tallies call for one now.
  std::optional<partition::Limits> wanted(std::span<const Tally> tallies) const;

  // The edits that should come before a round on the stripes after the share's, up to `through`.
  // It waits for their writers.
  partition::Edits spread_for(const Share& share, ledger::StripeNumber through) const;
  void note_spread(Duration took);

  void note_change() { settled_ = false; }  // Some worker's cells have changed.
  void note_rebalance(bool changed, Duration took, std::span<const Tally> tallies);

  // The workers that should own tiles.
  std::vector<NodeId> hosts() const;

 private:
  const Attempt& attempt_;
  Time next_;
  Time next_spread_;
  size_t tiles_ = 0;         // After the last rebalance.
  bool continuing_ = false;  // The last rebalance ran out of budget, or may have.
  bool settled_ = false;  // The last rebalance found nothing to do, and nothing has changed since.
  size_t settled_hosts_ = 0;
};

}  // namespace tidecp::engine

#pragma once

#include "intake/batch.h"

namespace tidecp::intake {

// Only later traffic moves a retention window, so a full cluster that refused all of it would stay
// full. This is one node's part of a small reserve, which is divided among the time bins that begin
// while the cluster is full. As the window moves on, their parts come free again.
class Reserve {
 public:
  // Whether a batch may come in although the cluster is refusing. If so, it is counted.
  bool take(const ledger::State& state, const Batch& batch);

  void release_all() { taken_.clear(); }

 private:
  TimeCounts taken_;
};

}  // namespace tidecp::intake

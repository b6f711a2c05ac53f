#pragma once

#include "engine/jobs/worker_state.h"

namespace tidecp::engine {

// Readies a share for publishing. Its rows go to a second node, their fragments to the others, and
// a copy to the disk, all at once. The share itself is kept, to fall back on. Call it without the
// lock. The two that stage are collective.
class Staging {
 public:
  explicit Staging(WorkerState& worker) : worker_(worker) {}

  void stage(Version version);

  // The same for the rows that a round is about to store, while its last sum is under way.
  void stage_early(Version version, const factors::Rows& rows);

  // Follows that once the round has ended, if the share has those very rows.
  void confirm_early(Version version);
  bool was_early() const { return was_early_; }  // The last staging.

  // Keeps the share in place of the staged one, which has the same cells and rows.
  void keep(Version version) { keep(version, worker_.share); }

 private:
  void keep(Version version, Share share);
  void send(Version version, const factors::Rows& rows);
  void log(Version version, double fit, const factors::Rows& rows);
  void await_log();

  WorkerState& worker_;
  const Attempt& attempt_ = worker_.attempt;
  bool was_early_ = false;
  bool log_keeps_pace_ = true;
};

}  // namespace tidecp::engine

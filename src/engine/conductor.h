#pragma once

#include "cp/verify.h"
#include "engine/job.h"
#include "engine/step.h"

namespace tidecp::engine {

// What the root sees of its own worker when it decides.
struct Situation {
  const Share& share;
  bool unpublished = false;  // The share differs from the latest version.
  bool refreshing = false;
  bool refresh_done = false;
  bool refresh_has_model = false;
  bool checkpointing = false;
  std::optional<uint64_t> verify_seed;  // Set if a verification waits to start.
};

// The root's judgement: which step comes next, and when a version is published. One for each
// attempt. Use it under the node's lock.
class Conductor {
 public:
  explicit Conductor(const Attempt& attempt) : attempt_(attempt) {}

  // Nothing if there is nothing to do yet. A step that it returns must be taken.
  std::optional<Step> decide(const Situation& now);

  // Notes what a step came to, on all workers.
  void note(const Step& step, std::vector<Tally> tallies, bool rebalanced, Duration rebalancing);
  void note_failed_checkpoint();

  // The workers that should own tiles.
  std::vector<NodeId> hosts() const;

  // Publishes the staged share if the gate is open and it covers the last admission. Returns only
  // once the outcome is known, because rows must never be staged again under a published name.
  bool publish(const Share& share);

 private:
  bool is_idle() const;
  bool wants_refresh(const Share& share) const;
  bool wants_replay() const;
  bool wants_window_check() const;
  std::optional<partition::Limits> wants_rebalance() const;

  const Attempt& attempt_;
  std::vector<Tally> tallies_;
  uint64_t entries_since_refresh_ = 0;
  uint64_t entries_replayed_ = 0;  // Of those, by the refresh in the background,
  uint64_t last_replay_ = 0;       // and by its last replay alone.
  Time last_round_at_ = attempt_.env().now();
  Time next_checkpoint_;

  Time next_rebalance_;
  bool continuing_ = false;  // The last rebalance ran out of budget, or may have.
  bool settled_ = false;  // The last rebalance found nothing to do, and nothing has changed since.
  size_t settled_hosts_ = 0;

  Time next_window_check_;
  uint64_t checked_bins_ = 0;
  Key newest_time_;
};

}  // namespace tidecp::engine

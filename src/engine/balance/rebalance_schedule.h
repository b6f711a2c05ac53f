#pragma once

#include "engine/attempt/tally.h"
#include "engine/balance/rebalance.h"

namespace tidecp::engine {

// When the root calls for a rebalance. Use it under the node's lock.
class RebalanceSchedule {
 public:
  explicit RebalanceSchedule(const Attempt& attempt) : attempt_(attempt) {}

  // The limits for a rebalance, if the workers' latest tallies call for one now. It must start.
  std::optional<partition::Limits> take_start(std::span<const Tally> tallies);

  // Whether one is running, and is `done` or has fallen so far behind that the rounds wait for it.
  bool must_finish(bool done) const;

  // Whether a host is far from its share, or lacks some of its own tiles, and tiles are moving or
  // about to.
  bool is_filling_a_host(std::span<const Tally> tallies) const;

  bool is_emptying_a_host() const { return running_ && aim_.is_lending; }

  // The edits that should come before a round on the stripes after the share's, up to `through`.
  // It waits for their writers.
  partition::Edits spread_for(const Share& share, ledger::StripeNumber through,
                              std::span<const Tally> tallies);

  // Whether the rounds only store cells for now.
  void note_load(bool is_load);
  void note_spread(Duration took);

  void note_change() { settled_ = false; }  // Some worker's cells have changed.
  void note_entries(uint64_t entries) { missed_ += entries; }
  void note_finish(const Rebalanced& step, Duration hand_over_took);
  void note_tiles(std::span<const Tally> tallies);  // After that step.

  const Aim& aim() const { return aim_; }  // Of the last that started.

 private:
  // The workers that should own tiles.
  std::vector<NodeId> hosts() const;
  const partition::Weights& weights() const;
  bool is_any_stopping() const;
  bool is_reweighing(std::span<const Tally> tallies) const;
  int time_per_delay() const;
  uint64_t move_cells(std::span<const Tally> tallies) const;
  std::optional<partition::Limits> wanted(std::span<const Tally> tallies) const;
  std::vector<NodeId> filled_hosts(std::span<const Tally> tallies) const;

  const Attempt& attempt_;
  bool is_wide_load_ = false;
  bool running_ = false;
  uint64_t missed_ = 0;  // The entries since it started.
  double stored_ = 0;    // The cells when it did.
  Time started_at_;
  Time next_;
  Time finished_at_;
  Time next_spread_;
  size_t tiles_ = 0;         // After the last rebalance.
  bool continuing_ = false;  // The last rebalance ran out of budget, or may have.
  bool settled_ = false;  // The last rebalance found nothing to do, and nothing has changed since.
  std::set<NodeId> returning_;  // Hosts that had no tiles, and may lack some of their own.
  Aim aim_;
};

}  // namespace tidecp::engine

#pragma once

#include "cluster/ledger/ledger.h"
#include "intake/batch.h"

namespace tidecp::intake {

// Retention, as a node that takes a batch sees it. Rows are left out only by what the cluster has
// agreed, and never by this node's flag or clock alone. Use it under the node's lock, on a node
// that has caught up. It lives as long as the node.
class Window {
 public:
  // How many of a batch's rows are too old for each.
  struct Late {
    uint64_t for_window = 0;
    uint64_t for_history = 0;
  };

  // The seconds are what this node's operator asked for.
  Window(net::Rpc& rpc, ledger::Ledger& ledger, uint64_t retain_seconds, uint64_t history_seconds);

  // Whether the times of a batch's rows can make any difference.
  bool matters() const;

  // The last time to store of a batch with these times, or nothing for all. If retention is
  // changing in a way that would keep some of its rows, this waits for the change. Throws
  // kUnavailable if it cannot tell in time which rows to keep.
  std::optional<uint64_t> horizon(const TimeCounts& times);

  // Counts the rows that are too old, in a batch that was given to `version`. While the
  // window is about to open, only that version tells, so this waits for it. It also waits for an
  // expiry that was decided without some of these bins. Throws as horizon().
  Late count_late(const TimeCounts& times, Version version);

 private:
  bool would_drop(const TimeCounts& times) const;
  bool is_about_to_store_more() const;
  void await_change(absl::FunctionRef<bool()> is_settled);
  bool is_about_to_grow() const;
  uint64_t horizon_at(int64_t wall_seconds) const;
  int64_t latest_clock();
  int64_t majority_clock();

  struct ClockReading {
    int64_t seconds = 0;
    Time at;
  };

  net::Rpc& rpc_;
  ledger::Ledger& ledger_;
  const ledger::State& state_;
  const uint64_t retain_seconds_;
  const uint64_t history_seconds_;
  std::optional<ClockReading> reading_;  // The last of majority_clock().
};

}  // namespace tidecp::intake

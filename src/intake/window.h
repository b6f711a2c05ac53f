#pragma once

#include "cluster/ledger/ledger.h"
#include "intake/batch.h"

namespace tidecp::intake {

// Retention, as a node that takes a batch sees it. Rows are left out only by what the cluster has
// agreed, and never by this node's flag or clock alone. Use it under the node's lock, on a node
// that has caught up. It lives as long as the node.
class Window {
 public:
  // `retain_seconds` is what this node's operator asked for.
  Window(net::Rpc& rpc, ledger::Ledger& ledger, uint64_t retain_seconds);

  // Whether the times of a batch's rows can make any difference.
  bool matters() const;

  // The last time to store of a batch with these times, or nothing for all. If retention is
  // changing in a way that would keep some of its rows, this waits for the change. Throws
  // kUnavailable if it cannot tell in time which rows to keep.
  std::optional<uint64_t> horizon(const TimeCounts& times);

  // How many of them are too old to be stored, in a batch that was given to `version`. While the
  // window is about to open, only that version tells, so this waits for it. Throws as horizon().
  uint64_t count_late(const TimeCounts& times, Version version);

 private:
  uint64_t entries_before(const TimeCounts& times, Version version = ~Version{0}) const;
  void await_change(absl::FunctionRef<bool()> is_settled);
  bool is_about_to_grow() const;
  uint64_t horizon_at(int64_t wall_seconds) const;
  int64_t latest_clock();

  net::Rpc& rpc_;
  ledger::Ledger& ledger_;
  const ledger::State& state_;
  const uint64_t retain_seconds_;
};

}  // namespace tidecp::intake

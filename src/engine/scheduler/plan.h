#pragma once

#include "cp/gate.h"
#include "engine/attempt/share.h"
#include "engine/attempt/tally.h"
#include "engine/scheduler/pace.h"
#include "engine/scheduler/precedence.h"

namespace tidecp::engine {

inline bool is_gate_closed(const cp::Model& model) {
  return cp::need(model.summary) == cp::Need::kRefreshNow;
}

// About so many entries close a gate that has just opened.
uint64_t entries_that_close_gate(const cp::Summary& summary);

// What the root's jobs tell each other of their state before a step is planned.
struct Activity {
  bool checking = false;
  bool gate_nears_closing = false;
  bool awaits_refresh = false;  // The gate is closed, and no check can open it.
  Duration check_time{};        // What the last one took.

  bool refreshing = false;
  bool expiring = false;  // That refresh will move the window.
  bool refresh_done = false;
  Duration refresh_time{};
  uint64_t refreshes = 0;  // That have ended.

  bool saving = false;           // Until the share uses the files of that save.
  bool log_is_too_long = false;  // For more batches, until a save has freed it.
  bool outgrew_window = false;   // A backlog has stored more time bins than retention keeps.
  double growth_to_window = 1;   // Of the stored cells, if it goes on until they fill the window.
  bool copying = false;
  bool filling_host = false;  // Tiles are moving in bulk.
  bool presses = false;  // Some job must not be throttled, since versions may soon wait for it.
};

// One step while the root plans it. Each job sees what those before it have decided. Use it under
// the node's lock.
struct Plan {
  const Attempt& attempt;
  const Share& share;
  std::span<const Tally> tallies;  // Of all workers, by seat. Empty before the first step.
  const Pace& pace;
  Time last_round_at;
  bool unpublished = false;  // The share differs from the latest version.
  Activity jobs;
  Precedence rules;

  // The step's round. It is known from JobKind::plan_with_round() on.
  ledger::StripeNumber through = share.through;
  bool may_stage_early = true;  // No job changes the share after the round.

  // Set if the step takes up the model of a refresh: the entries that it lacks.
  std::optional<uint64_t> missed_by_new_model;
  bool refresh_is_due = false;  // It starts, unless the window moves and starts its own.

  Time now() const { return attempt.env().now(); }
  const ledger::State& state() const LOCKED { return attempt.state(); }
  bool gate_closed() const { return is_gate_closed(share.model); }
  bool will_close_gate() const LOCKED;  // Once all that is admitted has had its round.

  // Whether admitted stripes await a round.
  bool lacks_stripes() const LOCKED { return share.through < state().catalog.last(); }
  uint64_t round_entries() const LOCKED { return state().catalog.entries(share.through, through); }
};

}  // namespace tidecp::engine

#pragma once

#include "cp/gate.h"
#include "engine/attempt/share.h"
#include "engine/attempt/tally.h"
#include "engine/model/refresh_schedule.h"
#include "engine/scheduler/precedence.h"

namespace tidecp::engine {

// What the root's jobs tell each other of their state before a step is planned.
struct Activity {
  bool refreshing = false;
  bool expiring = false;  // That refresh will move the window.
  bool sweeping = false;  // It is a full one.
  bool refresh_done = false;
  bool refresh_has_model = false;
  bool auditing = false;
  bool saving = false;  // Until the share uses the files of that save.
  bool copying = false;
  bool filling_host = false;  // Tiles are moving in bulk.
};

// One step while the root plans it. Each job sees what those before it have decided. Use it under
// the node's lock.
struct Plan {
  const Attempt& attempt;
  const Share& share;
  std::span<const Tally> tallies;  // Of all workers, by seat. Empty before the first step.
  RefreshSchedule& refreshes;
  Time last_round_at;
  bool unpublished = false;  // The share differs from the latest version.
  Activity jobs;
  Precedence rules;

  // The step's round. It is known from JobKind::plan_with_round() on.
  ledger::StripeNumber through = share.through;
  bool may_stage_early = true;  // No job changes the share after the round.

  bool has_new_model = false;    // The step takes up the model of a refresh.
  bool refresh_is_due = false;   // It starts unless the window moves,
  bool refresh_is_full = false;  // and will read all cells.

  Time now() const { return attempt.env().now(); }
  const ledger::State& state() const LOCKED { return attempt.state(); }
  bool gate_closed() const { return cp::need(share.model.summary) == cp::Need::kRefreshNow; }

  // Whether the gate is closed, and no audit is about to open it.
  bool is_stalled() const { return gate_closed() && !jobs.auditing; }

  // Whether admitted stripes await a round.
  bool lacks_stripes() const LOCKED { return share.through < state().catalog.last(); }
  uint64_t round_entries() const LOCKED { return state().catalog.entries(share.through, through); }
};

}  // namespace tidecp::engine

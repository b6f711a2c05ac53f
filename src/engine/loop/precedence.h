#pragma once

namespace tidecp::engine {

// What must wait for what, among the things that a step can do. The schedules say when each is due.
// The root fills this in as it plans a step, so each rule sees the decisions before it.
struct Precedence {
  bool gate_closed = false;
  bool unpublished = false;    // The share differs from the latest version.
  bool behind = false;         // It lacks stripes that are admitted.
  bool in_arrears = false;     // Some workers are still reading old bins.
  bool refreshing = false;     // Though perhaps only until this step.
  bool backlog = false;        // Refreshes are put off, even behind a closed gate.
  bool checkpointing = false;  // Or this step starts a checkpoint.
  bool log_too_long = false;
  bool finishes_refresh = false;
  bool starts_refresh = false;  // Or checks the window, which may start one.

  // A checkpoint is of the latest version. But a load saves its cells ahead of that, or it would
  // need a refresh each time that it frees the log.
  bool is_load() const { return gate_closed && backlog; }
  bool may_checkpoint() const {
    return !in_arrears && !checkpointing && (!unpublished || is_load());
  }

  // A log that is too long holds everything up until its checkpoint has freed it, apart from a
  // refresh that the next version needs.
  bool is_held() const { return checkpointing && log_too_long && (!gate_closed || backlog); }

  // Expiry takes a long refresh of its own. A short one that is due first makes room at the gate.
  bool may_check_window(bool refresh_is_due) const {
    return !in_arrears && !gate_closed && (refreshing ? finishes_refresh : !refresh_is_due);
  }

  // A refresh that has to open the gate starts from all that is admitted, and rounds wait for it.
  bool may_refresh() const {
    return !in_arrears && is_between_refreshes() && !(gate_closed && behind) && !is_held();
  }
  bool may_round() const {
    return !is_held() && (!gate_closed || finishes_refresh || is_between_refreshes());
  }
  bool is_between_refreshes() const { return !refreshing && !starts_refresh; }

  // A backlog outlives a few pauses, so a calm stream may follow it. That must not close the gate.
  bool may_run_ahead(bool loading, bool full_admission) const {
    return is_between_refreshes() && backlog && (gate_closed || (loading && full_admission));
  }

  bool may_publish() const { return unpublished && !gate_closed && !is_held(); }
};

}  // namespace tidecp::engine

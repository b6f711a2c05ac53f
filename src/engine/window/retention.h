#pragma once

#include "engine/attempt/share.h"

namespace tidecp::engine {

// The workers see whether the retention window should move.
struct WindowCheck {
  uint64_t bins = 0;
  bool full = false;        // Batches are refused, so little traffic can reach the later bins.
  bool overdue = false;     // That has lasted for another bin's time.
  bool opens_gate = false;  // The next version needs a full refresh, whether or not it expires.
};

struct WindowMove {
  std::optional<Key> start;  // Of a later window, if the data has moved on.
  bool drops = false;        // Cells lie before it.
  std::optional<Key> far_future;

  // With a history, the window moves only as far as the cells are filed. It is time to file those
  // before this.
  std::optional<uint64_t> file_until;
  std::optional<uint64_t> stored_end;  // Where the history ends, if that is before the window does.
  uint64_t released_end = 0;  // The operator lets it end there, though the window waits at a gap.

  bool needs_another_check = false;  // Cells must be filed, or the window may move further.
};

// Collective.
WindowMove plan_window(const Attempt& attempt, Team& team, const WindowCheck& check,
                       const Share& share);

// The dropping of the cells before a time. A refresh does it to its frozen share, while versions go
// on with the old window. When that refresh is finished, the live share follows, at little cost.
class Expiry {
 public:
  explicit Expiry(Key start) : start_(start) {}

  // It leaves the model as it is, for the refresh to replace.
  void apply(Share& share);

  tensor::Cells kept(const tensor::Cells& changes) const;

 private:
  Key start_;
};

// When the root has the workers see whether the window should move. Use it under the node's lock.
class WindowSchedule {
 public:
  explicit WindowSchedule(const Attempt& attempt) : attempt_(attempt) {}

  // If it returns a check, plan_window() must be called with it.
  std::optional<WindowCheck> take_check(bool is_gate_closed,
                                        ledger::StripeNumber stored_through) LOCKED;

  void note_time(Key time) { newest_time_ = std::max(newest_time_, time); }

  void call_for_check() { is_called_for_ = true; }

 private:
  // Whether batches are refused for lack of room, and that has lasted. Call it often.
  bool watch_room(Time now) LOCKED;

  const Attempt& attempt_;
  Time next_;
  ledger::Retain last_retention_;
  bool is_called_for_ = false;
  ledger::StripeNumber seen_through_ = 0;
  uint64_t filed_until_ = 0;  // At the last check.
  std::optional<Time> overdue_at_;
  Key newest_time_;  // Among the entries since the last check.

  // Refusals add up until a batch gets in among them, since a sender may pause between its tries.
  Duration refused_for_{};
  std::optional<Time> refused_at_;  // Of the last look, if it saw a refusal.
  uint64_t last_batch_ = 0;         // At the last look that saw none.
};

}  // namespace tidecp::engine

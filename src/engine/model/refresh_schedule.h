#pragma once

#include "cp/search/check.h"
#include "engine/attempt/site.h"
#include "engine/model/upkeep.h"

namespace tidecp::engine {

// When the root starts a check of the model, or a full refresh. The two run side by side, and
// beside the rounds. Use it under the node's lock. What a take_ method calls for must be done.
class RefreshSchedule {
 public:
  explicit RefreshSchedule(const Attempt& attempt) : attempt_(attempt) {}

  void observe(const cp::Model& model, bool is_backlogged);  // Before each decision.

  // Whether the gate is closed, and no check can open it.
  bool awaits_refresh(const cp::Model& model) const;

  // Whether a check of this depth should start, given that none is under way.
  bool take_check(const cp::Model& model, cp::Depth depth);
  void note_check_end(bool was_late);  // It may have ended behind a closed gate.

  // Whether a full refresh should start, given that none is under way.
  bool is_due(const cp::Model& model) const;
  void note_none_running();  // Though this step may start one.
  void note_finish(bool swept);

  // Whether a refresh's new model should replay what it missed in the background.
  bool take_replay();

  void note_entries(uint64_t entries);
  void note_flush() { checked_.reset(); }  // It may add to the gate's books.

  // What the last of each took.
  Duration check_time() const { return check_took_; }
  Duration refresh_time() const { return took_; }

 private:
  bool is_owed(const cp::Summary& summary) const;
  bool wants_check(const cp::Summary& summary) const;
  double pause_seconds(const cp::Summary& summary) const;

  const Attempt& attempt_;
  uint64_t entries_ = 0;      // That the last full refresh did not have.
  uint64_t since_start_ = 0;  // Of the refresh in the background.
  uint64_t missed_ = 0;       // By that refresh,
  uint64_t last_replay_ = 0;  // and before its last replay.

  uint64_t unchecked_ = 0;            // The entries since the last check was started,
  uint64_t during_check_ = 0;         // those that have lately come during one,
  uint64_t last_round_ = 0;           // and those of the last round.
  std::optional<cp::Depth> checked_;  // The depth of the last check since a refresh has ended.
  bool has_check_failed_ = false;     // It had all entries, and left the gate closed.
  std::optional<Time> checking_since_;
  Duration check_took_{};

  const Time began_at_ = attempt_.env().now();
  Time last_round_at_ = began_at_;
  std::optional<Time> unswept_since_;  // The first round after the last full refresh.
  std::optional<Time> published_at_;   // Only from then on do the workers know their room.
  Time started_at_;
  Time finished_at_ = Time::min();
  Duration took_{};
  bool is_backlogged_ = false;
  Upkeep upkeep_;
};

}  // namespace tidecp::engine

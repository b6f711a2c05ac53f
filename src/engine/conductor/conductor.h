#pragma once

#include "cluster/ledger/messages.h"
#include "cp/search/verify.h"
#include "engine/attempt/job.h"
#include "engine/balance/rebalance_schedule.h"
#include "engine/conductor/leeway.h"
#include "engine/conductor/precedence.h"
#include "engine/conductor/step.h"
#include "engine/model/flush_schedule.h"
#include "engine/model/refresh_schedule.h"
#include "engine/window/retention.h"

namespace tidecp::engine {

// What the root sees of its own worker when it decides.
struct Situation {
  const Share& share;
  bool unpublished = false;  // The share differs from the latest version.
  bool refreshing = false;
  bool expiring = false;  // That refresh will move the window.
  bool sweeping = false;  // It is a full one.
  bool refresh_done = false;
  bool refresh_has_model = false;
  bool refresh_has_swept = false;
  std::optional<cp::Reading> reading;  // It comes only once.
  bool auditing = false;
  bool audit_done = false;
  bool flushing = false;
  bool flush_done = false;
  bool rebalance_done = false;
  bool checkpointing = false;  // Until the share uses the files of that save.
  bool has_saved = false;      // A save has ended, and the swap of its files has not begun.
  bool swap_done = false;
  bool copying = false;
  bool copy_done = false;
  SurveyState surveys;
  std::optional<uint64_t> verify_seed;  // Set if a verification waits to start.

  bool gate_closed() const { return cp::need(share.model.summary) == cp::Need::kRefreshNow; }
};

// The root's judgement: which step comes next, and when a version is published. One for each
// attempt. Use it under the node's lock.
class Conductor {
 public:
  explicit Conductor(const Attempt& attempt) : attempt_(attempt) {}

  // Nothing if there is nothing to do yet. A step that it returns must be taken. It may wait for
  // the writers of a round's stripes.
  std::optional<Step> decide(const Situation& now);

  // Notes what a step came to, on all workers.
  void note(const Step& step, std::vector<Tally> tallies);
  void note_rebalance(const Rebalanced& step, Duration took) {
    rebalances_.note_finish(step, took);
  }
  void note_spread(Duration took) { rebalances_.note_spread(took); }
  void note_flush(Duration took) { flushes_.note_flush(took); }
  void note_checkpoint(SaveOutcome outcome, Duration took);
  void recall_stream_pace(double pace) { refreshes_.recall_stream_pace(pace); }
  void call_for_window_check() { window_.call_for_check(); }
  void note_unfinished_survey() { surveys_.note_change(); }

  // Of the rebalance that the last step started.
  const Aim& aim() const { return rebalances_.aim(); }

  // Publishes the staged share if the gate is open and it covers the last admission. Returns only
  // once the outcome is known, because rows must never be staged again under a published name.
  bool publish(const Share& share, bool was_staged_early);

 private:
  bool should_open_window(const Situation& now) const;

  // Each fills in its part of the step, and reads the parts before it.
  void plan_copy(const Situation& now, Step& step) const;
  void plan_background(const Situation& now, const Precedence& rules, Step& step);
  void plan_flush(const Situation& now, Step& step);
  void plan_audit(const Situation& now, Step& step);
  void plan_refresh(const Situation& now, Precedence& rules, Step& step);
  void plan_round(const Situation& now, const Precedence& rules, Step& step);

  // The last stripe of the next round.
  ledger::StripeNumber take_round(ledger::StripeNumber after);
  void ask_for_more(ledger::PleaseAdmitMore request);
  void tell_of_hold(const Situation& now, const Step& step);
  void note_load(const Share& share);
  bool lacks_stripes(const Share& share) const;  // That are admitted.
  bool saves_as_in_load() const { return attempt_.env().now() < load_ends_at_; }
  bool is_log_too_long() const;
  bool is_quiet() const;
  bool is_idle(const Share& share) const;
  SurveyStart take_survey(const Situation& situation);

  const Attempt& attempt_;
  RefreshSchedule refreshes_{attempt_};
  WindowSchedule window_{attempt_};
  RebalanceSchedule rebalances_{attempt_};
  SurveySchedule surveys_;
  std::vector<Tally> tallies_;
  Time last_round_at_ = attempt_.env().now();
  FlushSchedule flushes_{last_round_at_};
  double load_growth_ = 1;
  Time load_ends_at_;
  bool wants_the_rest_ = false;  // The leader was last asked for even a small admission.
  Leeway leeway_;
  std::optional<Time> told_of_hold_at_;  // Unset once the leader is told of its end.
  Time next_checkpoint_;
  Time next_opening_;
  // While the window must open: the last stripe whose batches may have been told that it left rows
  // out.
  std::optional<ledger::StripeNumber> last_under_window_;
  std::optional<SaveOutcome> last_save_;  // Of this attempt, since files could be written.
  Time saved_at_ = last_round_at_;
  Duration save_took_{};
  Upkeep idle_saves_;
};

}  // namespace tidecp::engine

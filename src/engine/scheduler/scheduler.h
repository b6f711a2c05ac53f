#pragma once

#include "cluster/ledger/messages.h"
#include "engine/scheduler/job_kind.h"
#include "engine/scheduler/leeway.h"

namespace tidecp::engine {

// The root's choice of the next step: it asks each kind of job for its command, sizes the round,
// and tells the leader what to admit. One for each attempt. Use it under the node's lock.
class Scheduler {
 public:
  // Borrows both.
  Scheduler(const Attempt& attempt, std::span<JobKind* const> kinds)
      : attempt_(attempt), kinds_(kinds) {}

  // Nothing if there is nothing to do yet. A step that it returns must be taken. It may wait for
  // the writers of a round's stripes.
  std::optional<Step> decide(const Share& share, bool unpublished);

  void note_tallies(std::vector<Tally> tallies);  // After a step that has changed the shares.
  std::span<const Tally> tallies() const { return tallies_; }

  void recall_stream_pace(double pace) { refreshes_.recall_stream_pace(pace); }

 private:
  void plan_step(Plan& plan, Step& step);
  void pace_round(const Plan& plan, Step& step);
  void ask_for_more(ledger::PleaseAdmitMore request);
  void tell_of_hold(const Plan& plan, Version version);

  const Attempt& attempt_;
  const std::span<JobKind* const> kinds_;
  RefreshSchedule refreshes_{attempt_};
  std::vector<Tally> tallies_;
  Time last_round_at_ = attempt_.env().now();
  bool wants_the_rest_ = false;  // The leader was last asked for even a small admission.
  Leeway leeway_;
  std::optional<Time> told_of_hold_at_;  // Unset once the leader is told of its end.
};

}  // namespace tidecp::engine

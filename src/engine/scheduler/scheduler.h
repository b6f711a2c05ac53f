#pragma once

#include "engine/scheduler/bulk_rate.h"
#include "engine/scheduler/job_kind.h"
#include "engine/scheduler/writer_watch.h"

namespace tidecp::engine {

// The root's choice of the next step: it asks each kind of job for its command, sizes the round,
// and tells the leader what to admit. One for each attempt. Use it under the node's lock.
class Scheduler {
 public:
  // Borrows the first two. `pace` is that of the last step before this attempt.
  Scheduler(const Attempt& attempt, std::span<JobKind* const> kinds, PaceMemory pace)
      : attempt_(attempt), kinds_(kinds), pace_(attempt.site.options.refresh_rest, pace) {}

  // Nothing if there is nothing to do yet. A step that it returns must be taken. It may wait for
  // the writers of a round's stripes.
  std::optional<Step> decide(const Share& share, bool unpublished);

  // After this long with no news, it must be asked again.
  Duration longest_sleep() const;

  void note_tallies(std::vector<Tally> tallies);  // After a step that has changed the shares.
  std::span<const Tally> tallies() const { return tallies_; }

 private:
  void observe(const Plan& plan);
  void plan_step(Plan& plan, Step& step);
  bool expects_a_round() const;
  std::optional<double> bulk_rate(const Plan& plan) const;
  void invite(const Step& step, std::optional<Pace::Invitation> invitation);
  void tell_of_hold(const Step& step, std::optional<uint64_t> most_pending);

  const Attempt& attempt_;
  const std::span<JobKind* const> kinds_;
  Pace pace_;
  WriterWatch writers_;
  BulkRate bulk_rate_;
  uint64_t throttle_waits_ = 0;  // When the last round began.
  std::vector<Tally> tallies_;
  Time last_round_at_ = attempt_.env().now();
  Time last_step_at_ = last_round_at_;
  Duration between_rounds_{};  // The last two.
  bool has_invited_ = false;
  std::optional<Time> told_of_hold_at_;  // Unset once the leader is told of its end.
};

}  // namespace tidecp::engine

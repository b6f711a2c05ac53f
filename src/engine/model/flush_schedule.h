#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp::engine {

// When the root has the rows solved for the changes that wait (see cp/update/waiting.h). They wait
// for as long as that saves much, and no longer than the stream goes on.
class FlushSchedule {
 public:
  struct Facts {
    bool waiting = false;
    bool due = false;        // By their energy.
    bool caught_up = false;  // No admitted batch awaits a round.
  };

  explicit FlushSchedule(Time now) : waiting_since_(now), last_round_at_(now) {}

  // If it returns true, the flush must be done.
  bool take(Time now, Facts facts);

  // Whether the flush that was just taken could solve the hosts from all cells before the rounds
  // must wait for it. A stream that is too fast for that brings a full refresh about as soon.
  bool has_time_for_hosts(Duration refresh) const;

  void note_round(Time started_at);
  void note_flush(Duration took) { took_ = took; }
  void note_hosts_solved(Duration took) { solving_took_ = took; }

 private:
  Time waiting_since_;
  Time last_round_at_;
  Duration between_rounds_{};             // The last two.
  std::optional<Duration> solving_took_;  // The last flush that solved the hosts.
  Time started_at_ = waiting_since_;      // The last flush.
  std::optional<Duration> period_;        // Since the one before, if its energy made it due.
  Duration took_{};                       // The last flush.
};

}  // namespace tidecp::engine

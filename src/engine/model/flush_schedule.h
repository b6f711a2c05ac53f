#pragma once

#include <climits>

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

  // Whether a flush whose job is done should first take in the rounds that it has missed, beside
  // the next ones. It then must.
  bool take_catch_up();

  // Whether a flush has lasted so long that catching up takes a while too.
  bool is_far_behind() const;

  void note_round(Time started_at);
  void note_flush(Duration took) { took_ = took; }

 private:
  Time waiting_since_;
  Time last_round_at_;
  Duration between_rounds_{};    // The last two.
  Duration took_{};              // The last flush.
  int missed_rounds_ = 0;        // By the job that is running,
  int missed_before_ = INT_MAX;  // and by the one that it has followed.
};

}  // namespace tidecp::engine

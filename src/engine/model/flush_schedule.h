#pragma once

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

  void note_round(Time started_at);
  void note_flush(Duration took) { took_ = took; }

 private:
  Time waiting_since_;
  Time last_round_at_;
  Duration between_rounds_{};  // The last two.
  Duration took_{};            // The last flush.
};

}  // namespace tidecp::engine

#pragma once

#include "base/types.h"

namespace tidecp::engine {

// Measures what a new attempt would cost, by the clock of one worker.
class RestartCost {
 public:
  // Rounds that have stopped for this long, with no refresh to wait for, are stuck.
  static constexpr Duration kLongestRound = 60s;

  struct Observation {
    Time now;
    Version latest_version = 0;
    uint64_t rounds = 0;
    bool is_refreshing = false;
  };

  void begin_attempt(Time now) {
    published_at_ = recovering_since_ = now;
    is_recovering_ = true;
  }
  void end_recovery(Time now);
  void end_attempt() {
    worked_at_ = published_at_;
    is_recovering_ = false;
  }

  // Call it about once a second.
  void observe(const Observation& seen);

  // How long the last attempt took to connect and to rebuild its tiles.
  Duration recovery_time() const { return recovery_time_; }

  // For how long this attempt has worked without a version, as in a load. Zero if it is stuck.
  Duration unpublished_work() const;

 private:
  Observation last_;
  Time published_at_;  // Or else when the attempt began.
  Time recovering_since_;
  Time worked_at_;
  bool is_recovering_ = false;
  Duration recovery_time_{};
};

}  // namespace tidecp::engine

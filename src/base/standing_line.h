#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp {

// How long a batch may wait in a line before it is refused. A burst or a pause is waited out. But a
// line that never clears shows that more comes than can be done, and waiting would only hide that
// from the senders. It reads no clock.
class StandingLine {
 public:
  static constexpr Duration kLongestWait = 5s;
  static constexpr Duration kWaitInOverload = 250ms;
  static constexpr Duration kNoWait = 1ms;

  Duration patience(Time now) const {
    const bool stands = since_ && now - *since_ > kLongestWait && now - last_ < kLongestWait;
    return stands ? kWaitInOverload : kLongestWait;
  }

  // A batch has left the line, whether or not it is refused.
  void note(Time now, Duration waited) {
    if (waited <= kNoWait) {
      since_.reset();
    } else if (!since_ || now - waited > last_) {
      since_ = now;
    }
    last_ = now;
  }

 private:
  std::optional<Time> since_;  // Since then, each batch came before the one ahead of it had left.
  Time last_;
};

}  // namespace tidecp

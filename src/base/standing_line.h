#pragma once

#include "base/types.h"

namespace tidecp {

// How long a batch may wait in a line before it is refused. A burst or a pause is waited out. But a
// line that seldom clears shows that more comes than can be done, and waiting would only hide that
// from the senders. It reads no clock.
class StandingLine {
 public:
  Duration patience(Time now) const;

  // A batch has left the line, whether or not it is refused.
  void note(Time now, Duration waited);

 private:
  Duration excess_{};  // How much longer the line has lately stood than it has been empty.
  Time noted_at_;
};

}  // namespace tidecp

#pragma once

#include "base/types.h"

namespace tidecp::forward {

struct Policy {
  Duration poll_interval = 1s;
  Duration timeout = 15s;           // Of a receiver that is silent.
  Duration longest_pause = 5s;      // Between two attempts.
  Duration warning_interval = 60s;  // A lasting failure is logged again after this long.

  // Alertmanager forgets its alerts when it restarts, so they are sent again this often, or as much
  // less often as keeps that to a tenth of the time. One that is not sent again ends by itself.
  Duration alert_interval = 10s;
  Duration alert_lifetime = 60min;
  size_t alerts_in_request = 250;

  size_t syslog_labels = 10;  // Of each list. rsyslog cuts a message at 8 KiB.
};

inline constexpr Policy kPolicy;

}  // namespace tidecp::forward

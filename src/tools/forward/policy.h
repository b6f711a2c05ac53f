#pragma once

#include "base/types.h"

namespace tidecp::forward {

struct Policy {
  Duration poll_interval = 1s;
  Duration timeout = 15s;                // Of a receiver that is silent.
  Duration longest_pause = 5s;           // Between two attempts.
  Duration longest_retry_after = 10min;  // That a receiver may ask for.
  Duration warning_interval = 60s;       // A lasting failure is logged again after this long.

  // A bookmark lists the open findings, so a long one is not written after every event.
  Duration save_interval_for_finding = 2us;

  // The findings are listed this often, or as much less often as keeps that to a tenth of the time.
  // Alertmanager forgets its alerts when it restarts, so they are then sent again. One that is not
  // sent again ends by itself.
  Duration listing_interval = 10s;
  Duration alert_lifetime = 60min;
  size_t alerts_in_request = 250;

  size_t short_labels = 10;      // Of each list in a short form. rsyslog cuts a message at 8 KiB.
  size_t spare_outlines = 1000;  // A file of outlines is not rewritten for fewer.

  size_t relp_window = 128;  // As in rsyslog's own client.

  // A balancer accepts a connection before it has a server, and closes it if it finds none. HAProxy
  // takes 3 s for that if it is refused. The trial avoids the round values of timeouts.
  Duration syslog_trial = 6500ms;
  Duration syslog_long_trial = 65s;   // Before lines count as delivered with no close.
  Duration syslog_prompt_close = 1s;  // A later close may be no answer to ours.
  Duration syslog_longest_quiet = 2min;
  Duration syslog_least_hold = 1min;           // Of a connection to a server that confirms nothing.
  Duration syslog_longest_gap = 10min;         // Between two repeats, if that closes first.
  size_t syslog_unconfirmed_bytes = 16 << 20;  // Linux buffers up to 10 MiB at the two ends.
};

inline constexpr Policy kPolicy;

}  // namespace tidecp::forward

#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp::engine {

// Tells whether batches come faster than versions take them, and since when. It reads no clock.
class Backlog {
 public:
  void note_admission(Time now, double entries, double most_entries);

  // The same for one that the root asked for. A single small one may be a hiccup of the senders.
  void note_invited(Time now, double entries, double most_entries);

  // Every admitted batch is published, and the leader saw no need to admit more with it.
  void note_caught_up();

  // Whether, from now on, the rounds wait for nothing but batches.
  void note_starved(Time now, bool starved);

  // A full refresh has ended that versions were waiting for.
  void note_stall();

  // How long it has lasted, or nothing if there is none.
  std::optional<Duration> age(Time now) const;
  Duration longest_pause(Time now) const;      // Of the rounds, that does not end it.
  double entries() const { return entries_; }  // Admitted since it began.
  int stalls() const { return stalls_; }

 private:
  std::optional<Time> began_at_;
  double entries_ = 0;
  int stalls_ = 0;

  int lulls_left_ = 0;    // That will not end it.
  bool in_lull_ = false;  // Since the last admission.

  bool was_small_ = false;  // The last admission.

  std::optional<Time> starved_since_;
  Time busy_since_;
  Duration slack_{};  // By how much the rounds have lately waited longer than they worked.
};

}  // namespace tidecp::engine

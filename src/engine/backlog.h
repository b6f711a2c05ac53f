#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp::engine {

// Tells whether batches come faster than versions take them, and since when. It reads no clock.
class Backlog {
 public:
  void note_admission(Time now, double entries, double most_entries);

  // Every admitted batch is published, and the leader saw no need to admit more with it.
  void note_caught_up() { began_at_.reset(); }

  void note_step(Time now) { last_step_at_ = now; }

  // Whether the workers have nothing to do from now on, until the next call.
  void note_idle(Time now, bool idle);

  // How long it has lasted, or nothing if there is none.
  std::optional<Duration> age(Time now) const;
  double entries() const { return entries_; }  // Admitted since it began.

 private:
  std::optional<Time> began_at_;
  Time last_step_at_;
  double entries_ = 0;

  std::optional<Time> idle_since_;
  Time watched_since_;
  Duration idled_{};  // Since then.
};

}  // namespace tidecp::engine

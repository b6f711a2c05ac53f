#pragma once

#include "base/types.h"

namespace tidecp::engine {

// How many entries a second the cluster has lately kept up with. That tells a stream which is
// behind from a load (journal/bugs/K13.md). It reads no clock.
class StreamPace {
 public:
  // An earlier attempt may have measured it.
  StreamPace(Time now, double entries_per_second);

  void note_entries(double entries) { span_entries_ += entries; }

  // The entries since the last call are all that the senders had, unless they were a load.
  void note_caught_up(Time now);
  void note_load() { span_is_load_ = true; }

  // It is 0 until it has been measured for long enough.
  double entries_per_second() const;

  // Whether a backlog of this age and size can be the stream, at most `lag` behind. If it has
  // brought more, it is a load. If it has brought less, the cluster cannot keep up as it is. A
  // backlog that was once taken for a load stays one.
  bool explains(Duration age, double entries, Duration lag) const;

 private:
  double entries_ = 0;  // These two fade with time.
  double seconds_ = 0;

  Time span_began_at_;
  double span_entries_ = 0;
  bool span_is_load_ = false;
  bool span_is_first_ = true;  // It has the backlog of a recovery, and not the time.
};

}  // namespace tidecp::engine

#pragma once

#include <cmath>
#include <optional>

#include "base/types.h"
#include "cp/model.h"

namespace tidecp::engine {

// A pause in the stream is the occasion for work that reads or ships the whole tensor, such as a
// full refresh or a save of all rows. This tells whether the batches since the last such work are
// enough to pay for it. If not it waits for long, so that a batch's traffic follows the batch. It
// reads no clock.
class Upkeep {
 public:
  void note_entries(Time now, double entries);
  void note_start();  // The work starts, on all entries so far.
  void call_for() { entries_ = HUGE_VAL; }

  bool is_paid(Time now, const cp::Summary& summary) const;

 private:
  double entries_ = HUGE_VAL;  // Nobody knows what an earlier attempt has left undone.
  std::optional<Time> since_;  // When the first of them came.
};

}  // namespace tidecp::engine

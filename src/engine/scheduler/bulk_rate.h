#pragma once

#include "base/types.h"

namespace tidecp::engine {

// How fast each worker's jobs may send beside a feed. Only the rounds can tell what the links
// carry, so the rate rises while they stay quick, and falls while they do not.
class BulkRate {
 public:
  // A round during which the rate held a job back.
  void note_round(Duration took);

  double bytes_per_second() const { return bytes_per_second_; }

 private:
  // Ten nodes then take under a third of a gigabit link.
  static constexpr double kLeastBytesPerSecond = 3e6;

  double bytes_per_second_ = kLeastBytesPerSecond;
};

}  // namespace tidecp::engine

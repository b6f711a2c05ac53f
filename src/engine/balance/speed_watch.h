#pragma once

#include "engine/attempt/site.h"
#include "engine/attempt/tally.h"
#include "partition/speeds.h"

namespace tidecp::engine {

// On the root: measures the workers' speeds by their tallies, and records the weights that their
// shares should follow. Use it under the node's lock.
class SpeedWatch {
 public:
  explicit SpeedWatch(const Attempt& attempt) : attempt_(attempt) {}

  // Of all workers, by seat. It may wait for the ledger.
  void note(std::span<const Tally> tallies);

 private:
  void weigh(std::span<const partition::Effort> efforts,
             std::span<const partition::Holding> holdings);

  const Attempt& attempt_;
  std::optional<partition::Speeds> speeds_;
  partition::EffortSum applying_;
};

}  // namespace tidecp::engine

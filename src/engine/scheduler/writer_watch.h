#pragma once

#include <map>

#include "engine/attempt/tally.h"

namespace tidecp::engine {

// Every round waits for the slowest writer to route its stripes, and a sparse cluster's few writers
// have much to do. So the root has one that falls far behind the others rest for a while. It reads
// no clock.
class WriterWatch {
 public:
  // Both lists are by seat. `writers` is how many of the workers usually write.
  void note_round(std::span<const Tally> tallies, std::span<const NodeId> workers, size_t writers,
                  Time now);

  // Those that should get no more batches, ascending.
  std::vector<NodeId> resting(Time now) const;

 private:
  std::map<NodeId, Time> rests_until_;
};

}  // namespace tidecp::engine

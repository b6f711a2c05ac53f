#pragma once

// A load makes no rows until its refresh, and each worker's cells name many of the same labels. So
// only the team can tell how many rows a worker must keep room for.

#include "base/team.h"
#include "tensor/labels/labels.h"

namespace tidecp::engine {

// Estimates how many different labels all workers have, with a HyperLogLog sketch of 2 KiB.
class LabelCensus {
 public:
  // Collective. `labels` are this worker's, by mode. Only the root gets the count.
  uint64_t take(Team& team, std::span<const tensor::Labels> labels);

  // Call it on every worker with that count, before the next census.
  void announce(uint64_t count);

  // At most how many rows a worker will own, if it has that share of all positions. Any label that
  // it has met since the census may be new to all. Unset if its lists were replaced since.
  std::optional<uint64_t> most_rows(std::span<const tensor::Labels> labels, double share) const;

 private:
  struct Marks {
    std::vector<tensor::Labels::Mark> by_mode;

    bool precede(std::span<const tensor::Labels> labels) const;
  };

  Bytes registers_;
  Marks sketched_;
  Marks announced_;
  uint64_t count_ = 0;
};

}  // namespace tidecp::engine

#pragma once

#include <atomic>

#include "findings/beacons.h"
#include "tensor/cell_store.h"
#include "tensor/label_set.h"

namespace tidecp::findings {

// Counts the callers of every destination that one worker's cells name. It borrows its arguments.
class CallerCounter {
 public:
  CallerCounter(const tensor::CellStore& store, std::span<const tensor::Labels> labels,
                uint64_t bin_seconds);

  // Threads may add at once, each for a tile of its own.
  void add(size_t tile, const Fibre& fibre);

  // The destinations that might have a beacon, as far as this worker can tell. If one has, then at
  // least one worker names it.
  std::vector<Key> suspects() const;

  // The counts of those of `destinations` that this worker's cells name. It was not given
  // all fibres of those that are `passed_over`.
  std::map<Key, TargetCounts> count(std::span<const Key> destinations,
                                    const tensor::LabelSet& passed_over) const;

  // Adds the destinations that cannot become rare until their present callers have expired.
  void mark_popular(tensor::LabelSet& popular) const;

 private:
  struct Steady {
    tensor::Index dst;
    tensor::Index port;
    Caller caller;
  };

  // Fibres that are not steady, and those of them that never will be. Threads that race may lose a
  // count, which is much cheaper than to prevent it.
  struct Strangers {
    uint8_t all = 0;
    uint8_t for_good = 0;
  };

  bool is_hopeless(const Fibre& fibre) const;

  const tensor::CellStore& store_;
  std::span<const tensor::Labels> labels_;
  uint64_t bin_seconds_;
  uint64_t newest_bin_ = 0;
  std::vector<std::atomic<Strangers>> strangers_;  // By destination.
  std::vector<std::vector<Steady>> steady_;        // By tile.
};

}  // namespace tidecp::findings

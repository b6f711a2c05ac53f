#pragma once

#include <atomic>

#include "findings/beacons.h"

namespace tidecp::findings {

// Counts the callers of every destination that one worker's cells name. It borrows the labels.
class CallerCounter {
 public:
  CallerCounter(std::span<const tensor::Labels> labels, uint64_t bin_seconds, size_t tiles);

  // Threads may add at once, each for a tile of its own.
  void add(size_t tile, const Fibre& fibre);

  // The destinations that might have a beacon, as far as this worker can tell. If one has, then at
  // least one worker names it. The most promising come first.
  std::vector<Key> suspects() const;

  // The counts of those of `destinations` that this worker's cells name.
  std::map<Key, TargetCounts> count(std::span<const Key> destinations) const;

 private:
  struct Steady {
    tensor::Index dst;
    tensor::Index port;
    Caller caller;
  };

  std::span<const tensor::Labels> labels_;
  uint64_t bin_seconds_;
  std::vector<std::atomic<uint8_t>> strangers_;  // By destination.
  std::vector<std::vector<Steady>> steady_;      // By tile.
};

}  // namespace tidecp::findings

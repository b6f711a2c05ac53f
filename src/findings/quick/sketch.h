#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

#include "tensor/columns/buffer.h"

namespace tidecp::findings {

// Small counters under hashes. Whenever they have had two counts each on average, all are halved,
// so chance alone seldom fills one. Only the upper half of a spot needs to be well mixed.
class Sketch {
 public:
  // Doubling copies the counters, since the bits of a spot that were used stay the same.
  void reserve(size_t counters) {
    for (size_t half = counters_.size(); half < counters; half *= 2) {
      counters_.resize(2 * half);
      std::copy_n(counters_.data(), half, counters_.data() + half);
      counts_ *= 2;
    }
  }

  void prefetch(uint64_t spot) { __builtin_prefetch(&at(spot)); }

  size_t size() const { return counters_.size(); }

  // Returns the new count, which stops at 255, and raises `added`. Threads that race for one
  // counter may lose a count.
  uint8_t add(uint64_t spot, size_t& added) {
    ++added;
    const std::atomic_ref counter(at(spot));
    const uint8_t before = counter.load(std::memory_order_relaxed);
    const uint8_t count = before + (before < 255);
    counter.store(count, std::memory_order_relaxed);
    return count;
  }

  // Takes note of what a thread has added. No other may use the sketch meanwhile.
  void age(size_t added) {
    counts_ += added;
    if (counts_ <= 2 * counters_.size()) return;
    for (uint8_t& count : counters_) count /= 2;
    counts_ /= 2;
  }

 private:
  uint8_t& at(uint64_t spot) { return counters_[(spot >> 32) & (counters_.size() - 1)]; }

  tensor::Buffer<uint8_t> counters_ = tensor::Buffer<uint8_t>(size_t{1} << 16, 0);
  size_t counts_ = 0;
};

}  // namespace tidecp::findings

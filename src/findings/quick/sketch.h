#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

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

  // Returns the new count, which stops at 255.
  uint8_t add(uint64_t spot) {
    if (++counts_ > 2 * counters_.size()) {
      for (uint8_t& count : counters_) count /= 2;
      counts_ = counters_.size();
    }
    uint8_t& count = at(spot);
    return count += count < 255;
  }

 private:
  uint8_t& at(uint64_t spot) { return counters_[(spot >> 32) & (counters_.size() - 1)]; }

  std::vector<uint8_t> counters_ = std::vector<uint8_t>(size_t{1} << 16);
  size_t counts_ = 0;
};

}  // namespace tidecp::findings

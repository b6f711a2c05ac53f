#pragma once

#include <cstdint>

#include "base/key.h"

namespace tidecp::generator {

// Counter-based random numbers. The standard library's distributions are avoided because they
// differ between implementations, and a stream must be the same on every machine.
class Dice {
 public:
  explicit constexpr Dice(uint64_t seed) : state_(seed) {}

  // Independent dice for each `index`, which do not advance these.
  constexpr Dice operator[](uint64_t index) const {
    return Dice(mix(state_ ^ (index * kStep + 1)));
  }

  constexpr uint64_t bits() { return mix(state_ += kStep); }
  constexpr uint64_t below(uint64_t limit) { return (__uint128_t{bits()} * limit) >> 64; }
  constexpr double between(double low, double high) {
    return low + (high - low) * (static_cast<int64_t>(bits() >> 11) * 0x1p-53);
  }

 private:
  static constexpr uint64_t kStep = 0x9e3779b97f4a7c15;
  uint64_t state_;
};

}  // namespace tidecp::generator

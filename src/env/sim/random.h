#pragma once

#include <utility>
#include <vector>

#include "base/key.h"
#include "base/types.h"

namespace tidecp::sim {

// The same numbers from the same seed with any standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix(seed)) {}

  uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  uint64_t below(uint64_t bound) { return (static_cast<__uint128_t>(next()) * bound) >> 64; }
  bool chance(double probability) { return (next() >> 11) * 0x1p-53 < probability; }

  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }

  // Usually up to twice `typical`, and now and then up to ten times: the tail finds the races.
  Duration around(Duration typical) {
    return between(typical / 4, below(64) == 0 ? typical * 10 : typical * 2);
  }

  template <class T>
  void shuffle(std::vector<T>& items) {
    for (size_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[below(left)]);
    }
  }

 private:
  uint64_t state_;
};

}  // namespace tidecp::sim

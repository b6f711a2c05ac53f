#pragma once

#include <bit>
#include <cstddef>
#include <vector>

#include "base/key.h"

namespace tidecp::factors {

// A label and its value in one component.
struct Strong {
  Key key;
  float value = 0;

  friend bool operator==(const Strong&, const Strong&) = default;
};

// Orders as |value| does, and stays a total order even if a value is NaN.
inline uint32_t magnitude(float value) { return std::bit_cast<uint32_t>(value) & 0x7fffffff; }

// Larger magnitudes first, and among equals the smaller key.
inline bool stronger(const Strong& a, const Strong& b) {
  if (magnitude(a.value) != magnitude(b.value)) return magnitude(a.value) > magnitude(b.value);
  return a.key < b.key;
}

// Cuts `list` down to its `k` strongest, strongest first.
void keep_strongest(std::vector<Strong>& list, size_t k);

}  // namespace tidecp::factors

#pragma once

// Which bins may be taken for the newest of a feed. Retention and the search for patterns go by
// this, so that neither follows a few rows with a wrong date.

#include <algorithm>
#include <cstdint>

namespace tidecp::flows {

inline constexpr int64_t kLeastCells = 10;  // Fewer in a bin are strays.

// Whether so many cells are too few for real traffic, beside a usual bin's.
constexpr bool is_light(double cells, double usual) {
  constexpr double kLeastShare = 0.01;
  return cells < kLeastShare * usual;
}

// The bins up to this time have begun by that clock, or nearly.
constexpr uint64_t last_begun(int64_t clock, uint64_t bin_seconds) {
  constexpr uint64_t kMostSkewSeconds = 60;
  return clock + std::min(bin_seconds, kMostSkewSeconds);
}

}  // namespace tidecp::flows

#pragma once

#include <cstdint>

namespace tidecp::intake {

struct Policy {
  // A sensor that takes local time for UTC is up to 14 hours ahead, and its rows are still wanted.
  uint64_t most_seconds_ahead = 24 * 3600;

  // By how much of its cells a full cluster may grow in order to move its window.
  double reserve_share = 0.05;
};

inline constexpr Policy kPolicy;

}  // namespace tidecp::intake

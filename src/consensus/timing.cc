#include "consensus/timing.h"

#include <algorithm>
#include <cmath>

namespace tidecp::consensus {

Timing::Timing(size_t nodes) : nodes(nodes) {
  constexpr size_t kSmall = 9;
  constexpr size_t kLarge = 1000;
  const size_t extra = std::max(nodes, kSmall) - kSmall;
  const double scale = std::sqrt(static_cast<double>(extra) / (kLarge - kSmall));
  const auto seconds = [&](double small, double large) {
    return from_seconds(small + scale * (large - small));
  };
  heartbeat = seconds(0.1, 0.5);
  timeout = seconds(0.9, 4);
  // A candidate must first connect to every voter, which among hundreds can take seconds.
  spread = seconds(0.5, 2) + from_seconds(8 * std::pow(std::min(1.0, extra / 250.0), 2));
  patience = seconds(8, 20);
  read_gap = std::min<Duration>(250us * static_cast<int64_t>(extra), 100ms);
  shared_read_gap = std::min<Duration>(from_seconds(0.006 * std::sqrt(nodes)), 100ms);
  step_gap = 4us * static_cast<int64_t>(extra);
}

Duration Timing::election_timeout(uint64_t random) const {
  const double uniform = static_cast<double>(random >> 11) * 0x1p-53;
  const double n = static_cast<double>(std::max<size_t>(nodes, 2));
  return timeout + from_seconds(to_seconds(spread) * std::log1p(uniform * (n - 1)) / std::log(n));
}

}  // namespace tidecp::consensus

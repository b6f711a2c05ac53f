#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp::engine {

// Whether a version's rounds only store cells. Each version has at most one such spell.
enum class PutOff : uint8_t { kNotYet, kNow, kOver };

// What the root's Pace has learnt. Each step tells it to all, for the root of the next attempt.
struct PaceMemory {
  struct Load {
    Duration age{};
    Duration least_pause{};
    Version version = 0;  // The next,
    Duration taken{};     // which has taken batches for so long.
    PutOff put_off = PutOff::kNotYet;
  };

  Duration credit = 30s;  // How much longer the cluster has lately kept up than it has been behind.
  Duration refresh{};     // What a full refresh takes, if that is known.
  std::optional<Load> load;
};

}  // namespace tidecp::engine

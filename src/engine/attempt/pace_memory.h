#pragma once

#include "base/types.h"

namespace tidecp::engine {

// What the root's Pace has learnt. Each step tells it to all, for the root of the next attempt.
struct PaceMemory {
  Duration credit = 30s;  // How much longer the cluster has lately kept up than it has been behind.
  Duration refresh{};     // What a full refresh takes, if that is known.
};

}  // namespace tidecp::engine

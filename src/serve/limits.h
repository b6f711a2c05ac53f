#pragma once

// The limits that docs/api.md states.

#include "base/types.h"

namespace tidecp::serve {

inline constexpr size_t kMaxConnections = 4096;
inline constexpr size_t kMaxHeaderBytes = size_t{32} << 10;
inline constexpr size_t kMaxBodyBytes = size_t{64} << 20;

// Of all requests together: bodies that are being read, and their entries until they are admitted.
inline constexpr size_t kBodyBudgetBytes = size_t{256} << 20;
inline constexpr size_t kEntryBudgetBytes = size_t{512} << 20;

// At one time. An export holds a whole factor in memory, and a drill-down reads stored cells.
inline constexpr size_t kMaxExports = 4;
inline constexpr size_t kMaxDrillDowns = 2;

// A request gets kPatience, and a further second for each kSlowestBytesPerSecond that it delivers.
inline constexpr Duration kIdleTimeout = 120s;
inline constexpr Duration kPatience = 20s;
inline constexpr size_t kSlowestBytesPerSecond = size_t{32} << 10;

inline constexpr size_t kMaxProducerBytes = 128;
inline constexpr uint64_t kMaxSeq = (uint64_t{1} << 63) - 1;
inline constexpr double kMaxPinSeconds = 3600;
inline constexpr uint64_t kMaxTop = 1000;

}  // namespace tidecp::serve

#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace tidecp {

using Bytes = std::string;
using BytesView = std::string_view;

using NodeId = uint32_t;   // Small and dense. A removed node's id may be given out again.
using BootId = uint64_t;   // Random, new at each start of a node.
using Version = uint64_t;  // The first published version is 1.

// Random, and made once when a cluster is founded. A node that does not know it yet has 0.
using ClusterId = uint64_t;

// Tells apart the disks and machines that have had one NodeId. It only grows, and is 0 at first.
using Incarnation = uint64_t;

inline constexpr NodeId kMaxNodes = 2048;
inline constexpr int kMinModes = 3;
inline constexpr int kMaxModes = 5;
inline constexpr int kMaxRank = 128;

// Monotonic time. Readings from different nodes cannot be compared.
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// How many of `nodes` may fail while the rest are still a majority.
constexpr size_t largest_minority(size_t nodes) { return nodes == 0 ? 0 : (nodes - 1) / 2; }

}  // namespace tidecp

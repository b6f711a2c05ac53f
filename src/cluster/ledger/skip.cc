#include "cluster/ledger/skip.h"

#include <algorithm>

namespace tidecp::ledger {
namespace {

constexpr uint64_t kNumbersPerSecond = 1'000'000;
constexpr uint64_t kLeastGap = 1'000'000'000;

// A clock outside these is surely wrong. The last keeps the numbers exact in JSON, below 2^53.
constexpr int64_t kFirstSecond = 1'600'000'000;
constexpr int64_t kLastSecond = 8'000'000'000;

uint64_t random_gap(uint64_t random) { return kLeastGap + random % kLeastGap; }

}  // namespace

// The gap is for a clock that is behind the numbers. If that clock runs, the gap grows with it, so
// that restores of one backup still ascend. Otherwise chance keeps them apart.
Renumber renumber_at(int64_t wall_seconds, uint64_t random) {
  if (wall_seconds < kFirstSecond || wall_seconds > kLastSecond) return {random_gap(random)};
  return {.gap = kLeastGap + 1000 * static_cast<uint64_t>(wall_seconds - kFirstSecond),
          .least = kNumbersPerSecond * static_cast<uint64_t>(wall_seconds)};
}

Skip skip_at(int64_t wall_seconds, uint64_t random) {
  return {random_gap(random), renumber_at(wall_seconds, random).least};
}

Version number_after(const Renumber& renumber, Version next) {
  return renumber.least > next ? renumber.least : next + renumber.gap;
}

Version number_after(const Skip& skip, Version next) {
  return std::max(next + skip.gap, skip.least);
}

}  // namespace tidecp::ledger

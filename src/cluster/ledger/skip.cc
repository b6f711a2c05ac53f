#include "cluster/ledger/skip.h"

#include <algorithm>

namespace tidecp::ledger {
namespace {

constexpr uint64_t kNumbersPerSecond = 1'000'000;

// A node that has just started may not have applied the last few versions in its log.
constexpr uint64_t kUnappliedVersions = 100'000;

// Two nodes whose clocks are right may still read times this far apart.
constexpr int64_t kSlackSeconds = 3;

// A clock outside these is surely wrong. The last keeps the numbers below 2^53.
constexpr int64_t kFirstSecond = 1'600'000'000;
constexpr int64_t kLastSecond = 6'000'000'000;

// A cluster's life has stages, each twice as long as the one before and at half its rate.
constexpr int64_t kFirstStageSeconds = 1 << 18;
constexpr int kStages = 10;

// The start of 2027 stands in for a founding that was not recorded, since no earlier resume used
// it.
constexpr int64_t kDefaultBirth = 1'798'761'600;

int64_t age_at(int64_t wall_seconds, int64_t born) {
  return wall_seconds - (born != 0 ? born : kDefaultBirth);
}

uint64_t random_gap(uint64_t random) { return kLeastGap + random % kLeastGap; }

bool has_earned_a_jump(int64_t wall_seconds, int64_t born, Version next) {
  return number_at(wall_seconds, born) >= next + kLeastGap + kUnappliedVersions;
}

}  // namespace

bool is_plausible(int64_t wall_seconds) {
  return kFirstSecond <= wall_seconds && wall_seconds <= kLastSecond;
}

Version number_at(int64_t wall_seconds, int64_t born) {
  Version number = kNumbersPerSecond * static_cast<uint64_t>(wall_seconds);
  int64_t age = age_at(wall_seconds, born);
  for (int stage = 0; stage < kStages && age > 0; ++stage) {
    const int64_t seconds = std::min(age, kFirstStageSeconds << stage);
    number += static_cast<uint64_t>(seconds) * (kLeastGap >> stage);
    age -= seconds;
  }
  return number;
}

// Nobody waits for a clock that is wrong, as one is that lies before the founding or the numbers.
int64_t seconds_too_early(int64_t wall_seconds, int64_t born, Version next) {
  if (!is_plausible(wall_seconds) || age_at(wall_seconds, born) < 0 ||
      number_at(wall_seconds + kSlackSeconds, born) <= next) {
    return 0;
  }
  int64_t seconds = 0;
  while (!has_earned_a_jump(wall_seconds + seconds, born, next)) ++seconds;
  return seconds;
}

// The gap is for a wrong clock. If that clock runs, the gap grows with it, so that restores of one
// backup still ascend. Otherwise chance keeps them apart.
Renumber renumber_at(int64_t wall_seconds, int64_t born, Version next, uint64_t random) {
  if (!is_plausible(wall_seconds)) return {random_gap(random)};
  return {.gap = kLeastGap + 1000 * static_cast<uint64_t>(wall_seconds - kFirstSecond),
          .least = has_earned_a_jump(wall_seconds, born, next) ? number_at(wall_seconds, born) : 0};
}

// With a `least`, the clock was well ahead of the numbers that its maker had applied. If they have
// reached it since, a resume of the same moment came first, and the two share one jump.
Version number_after(const Renumber& renumber, Version next) {
  const bool follows_clock =
      renumber.least != 0 && next < renumber.least + kSlackSeconds * kLeastGap;
  return follows_clock ? std::max(renumber.least, next) : next + renumber.gap;
}

Version number_after(const Skip& skip, Version next) {
  return std::max(next + skip.gap, skip.least);
}

}  // namespace tidecp::ledger

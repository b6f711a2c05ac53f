#pragma once

// A beacon that moves among a few addresses has no steady fibre, but the sum of its fibres is one.

#include "findings/policy.h"
#include "findings/rules/beacons.h"
#include "findings/rules/track.h"

namespace tidecp::findings {

struct MovingTimer {
  std::vector<Beacon::Address> addresses;  // Ascending.
  Key port;
  Timer timer;
};

// False if a fibre is too slight to be part of one.
constexpr bool may_be_moving(size_t bins, double flows) {
  return bins >= kPolicy.bins_of_address || flows >= kPolicy.flows_of_address;
}

// The fibres of one source that could be part of one. Those of tiles add up.
struct Addresses {
  std::vector<Track> all;

  void add(const Addresses& other) { all.insert(all.end(), other.all.begin(), other.all.end()); }

  // Leaves a bounded number on each port, in a fixed order.
  void keep_likeliest(Key source, uint64_t bin_seconds);
};

// The tracks that are worth judging once it is known who else calls their destinations.
std::vector<Track> moving_candidates(Key source, std::span<const Track> tracks,
                                     uint64_t bin_seconds);

// The timers among those candidates whose destinations have next to no other callers.
std::vector<MovingTimer> moving_timers(Key source, std::span<const Track> candidates,
                                       uint64_t bin_seconds);

}  // namespace tidecp::findings

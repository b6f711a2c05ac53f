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

inline bool may_be_address(const Track& track) {
  return !track.is_busy && may_be_moving(track.beats.size(), track.flows());
}

// The tracks that could be part of one, a bounded number on each port.
std::vector<Track> likeliest_addresses(Key source, std::span<const Track> tracks,
                                       uint64_t bin_seconds);

// Those of them that are worth judging once it is known who else calls their destinations.
std::vector<Track> moving_candidates(Key source, std::span<const Track> tracks,
                                     uint64_t bin_seconds);

// The timers among those candidates whose destinations have next to no other callers.
std::vector<MovingTimer> moving_timers(Key source, std::span<const Track> candidates,
                                       uint64_t bin_seconds);

}  // namespace tidecp::findings

#pragma once

#include <algorithm>

#include "base/types.h"

namespace tidecp::consensus {

// The protocol's intervals, which grow with the cluster because one leader serves it all.
struct Timing {
  explicit Timing(size_t nodes);

  // Skewed toward its upper end, so that only a few of any number of nodes stand first.
  Duration election_timeout(uint64_t random) const;
  Duration longest_election_timeout() const { return timeout + spread; }

  // How much longer a node makes way for rivals. A few of any number of nodes stand per timeout.
  Duration deference(uint64_t random) const { return timeout * (random % 1024) * nodes / 4096; }

  // Shorter than any election timeout, so that the first node to stand finds the others willing.
  Duration leader_memory() const { return timeout - 2 * heartbeat; }
  Duration resend() const { return 2 * heartbeat; }

  // By then every follower knows whether a silent leader's machine is deaf, so that they all give
  // up on it together.
  Duration deafness() const { return std::max<Duration>(800ms, 4 * heartbeat); }

  // At any size, a neighbour that misses the leader's pulses stands once it has not heard it for
  // this long. A follower that has not for the second figure, which exceeds any heartbeat, backs
  // it.
  static constexpr Duration kPulselessSilence = 1s;
  static constexpr Duration kSecondedSilence = 700ms;

  size_t nodes;
  Duration heartbeat;
  Duration timeout;
  Duration spread;
  Duration patience;  // How much longer a candidate that nobody opposes waits for slow disks.
  Duration read_gap;  // The least time between heartbeats sent for the sake of barriers.
  Duration shared_read_gap;  // The same while several nodes ask for barriers.
  Duration step_gap;  // The least time between a leader's steps, each of which visits every peer.
};

}  // namespace tidecp::consensus

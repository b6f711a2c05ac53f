#pragma once

#include "env/env.h"

namespace tidecp::os {

// Packets that the kernel has counted for a TCP socket since it connected.
struct PacketCounts {
  uint32_t sent = 0;
  uint32_t resent = 0;
  uint32_t duplicates = 0;  // Those that the peer says it got twice.
  uint32_t timeouts = 0;    // Of the oldest packet that is unacknowledged now.
  Duration since_acknowledgement{};
};

// Zero if the kernel will not say.
PacketCounts packet_counts_of(int socket);

// Tells what one connection has sent and lost since it was last asked.
class TransmissionMeter {
 public:
  Transmissions take(const PacketCounts& now);

 private:
  PacketCounts before_;
  uint32_t needless_ = 0;  // Of the resent packets.
  uint32_t lost_ = 0;
};

}  // namespace tidecp::os

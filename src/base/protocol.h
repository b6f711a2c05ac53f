#pragma once

#include <cstdint>

namespace tidecp {

// The levels of the protocol between nodes that this build speaks. docs/formats.md says how a
// release may change the protocol, so that a cluster can be upgraded one node at a time.
struct Protocol {
  uint8_t oldest = 0;
  uint8_t newest = 0;

  // Whether a peer whose newest level is this speaks one of these. It also speaks the one before.
  bool meets(uint8_t newest_of_peer) const {
    return oldest <= newest_of_peer && newest_of_peer <= newest + 1;
  }
};

// What a release added is sent or written only once the whole cluster has reached its level. No
// node works below level 8, but the records of an old log keep the effect that they had there.
inline constexpr uint32_t kLevel6 = 6;  // Release 0.6.0.
inline constexpr uint32_t kLevel7 = 7;  // Release 0.7.0.
inline constexpr uint32_t kLevel8 = 8;  // Release 0.8.0.
inline constexpr uint32_t kLevel9 = 9;  // Release 0.8.1.

// It has a file of its own, which the tests replace to get a build of the next level.
extern const Protocol kProtocol;

}  // namespace tidecp

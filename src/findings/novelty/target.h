#pragma once

// A fibre's destination and port, and what is known of its past, in one word. Sorted words are
// grouped by network, host and port, and their upper bits say which worker judges them.
//
//   a hash of the network (20 bits), the host in it (16), the port (16),
//   the fibre's sightings (3), its level (5), and log2 of how many fibres the word stands for (4)

#include "findings/patterns/pattern.h"
#include "flows/address.h"

namespace tidecp::patterns {

using Target = uint64_t;

inline constexpr Target kNetworkBits = ~Target{0} << 44;
inline constexpr Target kHostBits = ~Target{0} << 28;  // With those of its network.
inline constexpr Target kPortBits = Target{0xffff} << 12;
inline constexpr Target kRepeatBits = 15;

// The periods in which a fibre has had flows, if it is *young*: new in the last day.
inline constexpr uint32_t kSettled = 0;  // It is older, or it is explained.
inline constexpr uint32_t kBirth = 1;
inline constexpr uint32_t kMostSightings = 7;

// A level is log1p of a period's flows, in these steps.
inline constexpr float kLevelStep = 1.0F / 3;
inline constexpr uint32_t kMostLevel = 31;

// A network is a /16 of IPv4 or a /64 of IPv6. Each `circle` of callers has its own targets.
constexpr Target host_target(Key host, uint64_t circle) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  const uint64_t upper = host.high + circle;
  const uint64_t if_ipv4 = -static_cast<uint64_t>(host.low >> 32 == 0xffff);
  // No two IPv4 networks of one site get the same hash.
  const uint64_t network =
      ((upper ^ upper >> 32) * kOdd >> 44) + (if_ipv4 & host.low >> 16) * 0x9e377;
  const uint64_t hashed = (host.low ^ host.low >> 32) * kOdd >> 48;
  return network << 44 | ((if_ipv4 & host.low & 0xffff) | (~if_ipv4 & hashed)) << 28;
}

constexpr Target target_of(Target host, uint32_t port, uint32_t sightings, uint32_t level) {
  return host | port << 12 | sightings << 9 | level << 4;
}

constexpr Target endpoint_in(Target target) { return target & (kHostBits | kPortBits); }
constexpr uint32_t port_in(Target target) { return target >> 12 & 0xffff; }
constexpr uint32_t sightings_in(Target target) { return target >> 9 & 7; }
constexpr uint32_t level_in(Target target) { return target >> 4 & kMostLevel; }
constexpr uint32_t fibres_in(Target target) { return 1U << (target & kRepeatBits); }

// The anchor of that kind for a fibre. `source` is a hash of its key.
constexpr Anchor anchor_of(Anchor::Kind kind, uint64_t source, Target target) {
  using enum Anchor::Kind;
  switch (kind) {
    case kSourceHost:
      return {kind, source, target & kHostBits};
    case kSourcePort:
      return {kind, source, target & kPortBits};
    case kHostPort:
      return {kind, 0, target & (kHostBits | kPortBits)};
    case kNetworkPort:
      return {kind, 0, target & (kNetworkBits | kPortBits)};
    case kSource:
      return {kind, source, 0};
    case kHost:
      return {kind, 0, target & kHostBits};
    case kFibre:
      break;
  }
  return {kind, 0, target & ~kRepeatBits};
}

// Which of so many parts a target or a source's hash is judged in.
constexpr size_t part_of(uint64_t word, size_t parts) { return (word >> 44) * parts >> 20; }

}  // namespace tidecp::patterns

#pragma once

#include "base/key.h"
#include "flows/address.h"

namespace tidecp::generator {

// Disjoint sets of numbered hosts. All lie in private or reserved networks.
enum class Pool : uint8_t {
  kInside,    // 10.0.0.0/8, in order.
  kServers,   // 172.16.0.0/12, in order.
  kActors,    // 198.18.0.0/15, in order: scanners, beacons' controllers and heavy hosts.
  kVisitors,  // Scattered over 240.0.0.0/5 and 2001:db8::/48.
  kSites,     // Scattered over 248.0.0.0/5 and 2001:db8:1::/48.
};

// Consecutive hosts of one pool.
struct Hosts {
  Pool pool = Pool::kInside;
  uint64_t first = 0;
  uint64_t count = 0;

  constexpr Key operator[](uint64_t index) const {
    const uint64_t number = first + index;
    if (pool == Pool::kInside) return flows::ipv4(0x0a000001 + number);
    if (pool == Pool::kServers) return flows::ipv4(0xac100001 + number);
    if (pool == Pool::kActors) return flows::ipv4(0xc6120001 + number);
    const uint64_t half = pool == Pool::kSites ? 1 : 0;
    if (number % 8 == 7 || number >> 27 != 0) return {0x20010db800000000 | half << 16, mix(number)};
    return flows::ipv4(0xf0000000 | half << 27 | (number * 0x4f1bbcd & 0x7ffffff));
  }
};

}  // namespace tidecp::generator

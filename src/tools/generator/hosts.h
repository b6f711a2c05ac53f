#pragma once

#include "base/key.h"
#include "flows/address.h"
#include "tools/generator/dice.h"

namespace tidecp::generator {

// Disjoint sets of numbered hosts. All lie in private or reserved networks.
enum class Pool : uint8_t {
  kInside,    // 10.0.0.0/8, in order.
  kServers,   // 172.16.0.0/12, in order.
  kActors,    // 198.18.0.0/15, in order: scanners, beacons' controllers and heavy hosts.
  kVisitors,  // Scattered over 240.0.0.0/5 and 2001:db8::/48.
  kSites,     // Scattered over 248.0.0.0/5 and 2001:db8:1::/48.
  // The standard stream's pools, which have no pattern in their addresses. They lie in the networks
  // of kInside, kVisitors and kSites, so a stream uses only one of each pair for its sources.
  kResidents,
  kGuests,
  kRemotes,
};

// How many numbers of a pool of the standard stream may be IPv4 hosts.
constexpr int address_bits(Pool pool) { return pool == Pool::kResidents ? 24 : 27; }

constexpr Key host(Pool pool, uint64_t number) {
  if (pool == Pool::kInside) return flows::ipv4(0x0a000001 + number);
  if (pool == Pool::kServers) return flows::ipv4(0xac100001 + number);
  if (pool == Pool::kActors) return flows::ipv4(0xc6120001 + number);
  const uint64_t half = pool == Pool::kSites || pool == Pool::kRemotes ? 1 : 0;
  const uint64_t subnet = pool == Pool::kResidents ? 2 : half;
  const uint32_t network = pool == Pool::kResidents ? 0x0a000000 : 0xf0000000 | half << 27;
  const int bits = address_bits(pool);
  const bool classic = pool < Pool::kResidents;
  const uint64_t place =
      classic ? number * 0x4f1bbcd & 0x7ffffff : scramble(number, bits, mix(subnet + 1));
  if ((classic ? number : place) % 8 == 7 || number >> bits != 0) {
    return {0x20010db800000000 | subnet << 16, mix(number)};
  }
  return flows::ipv4(network | place);
}

// A ring of places whose hosts are replaced now and then. The newcomer takes over the role.
struct Churn {
  uint64_t places = 0;   // With none, hosts stay for ever.
  uint64_t fixed = 0;    // The first places keep their hosts.
  uint64_t stay = 1;     // The bins for which any other host stays.
  uint64_t tenants = 1;  // After this many hosts, a place gets its first address again.
};

// Evenly spaced hosts of one pool.
struct Hosts {
  Pool pool = Pool::kInside;
  uint64_t first = 0;
  uint64_t count = 0;
  uint64_t step = 1;
  Churn churn;

  constexpr uint64_t place(uint64_t index) const {
    const uint64_t number = first + index * step;
    return churn.places == 0 || number < churn.places ? number : number % churn.places;
  }

  constexpr Key at(uint64_t index, uint64_t bin) const {
    uint64_t number = place(index);
    if (churn.places != 0 && number >= churn.fixed) {
      const auto age = static_cast<uint32_t>(bin + Dice(number).below(churn.stay));
      number += age / static_cast<uint32_t>(churn.stay) % static_cast<uint32_t>(churn.tenants) *
                churn.places;
    }
    return host(pool, number);
  }
  constexpr Key operator[](uint64_t index) const { return at(index, 0); }
};

}  // namespace tidecp::generator

#pragma once

// A monitor, or a scan that is repeated, calls many targets steadily. Such callers are no beacon's.

#include <set>

#include "findings/rules/beacons.h"

namespace tidecp::findings {

// The fibres of one source that have something in common. With enough steady ones it is a sweep.
struct Ray {
  enum class Kind : uint8_t { kHost, kPortOfNetwork, kPort };

  Key source;
  Kind kind = Kind::kHost;
  Key host;  // Or the network, or for a port the number of the site.
  Key port;

  friend auto operator<=>(const Ray&, const Ray&) = default;
};

// Those that a fibre lies on.
std::array<Ray, 3> rays_of(Key source, Key destination, Key port);

// Those of the beacons' callers that also reach other destinations.
std::set<Ray> rays_across_hosts(std::span<const Beacon> beacons);

// How many fibres some rays have. The counts of tiles add.
struct RayWidths {
  std::map<Ray, uint64_t> widths;

  void add(const RayWidths& other);
};

// Takes out the callers that may lie on a sweep, given these counts of steady fibres, and then the
// beacons that have none left. Returns the destinations that lost a caller.
std::set<Key> drop_doubtful(const RayWidths& steady, std::vector<Beacon>& beacons);

// The same for the sweeps that these callers make, and for the fibres that one of `scans` counts.
void drop_sweeps(std::vector<Beacon>& beacons, std::span<const Packed* const> scans);

// The more beacons a source has on one port, the likelier it is a resolver or a proxy, and the less
// each scores. A resolver keeps only its sure ones.
void weigh_crowds(std::vector<Beacon>& beacons);

}  // namespace tidecp::findings

#pragma once

// A beacon is a destination and port with steady callers. Clients of an ordinary service can be as
// steady, so what tells them apart is whether anyone else calls that destination.

#include <map>

#include "findings/finding.h"
#include "findings/networks.h"

namespace tidecp::findings {

// The steady callers of one destination and port.
struct Flock {
  uint64_t size = 0;
  std::vector<Caller> callers;  // All, but from a worker of protocol level 4 only the strongest.

  void add(const Flock& other);
};

// What is counted about one destination. The counts of workers add.
struct TargetCounts {
  uint64_t strangers = 0;  // Fibres that are not steady.
  std::map<Key, Flock> by_port;
  bool passed_over = false;  // By a worker that knows it to be popular.

  void add(const TargetCounts& other);
};

// Whether a destination with so many fibres of each kind is one that ordinary traffic leaves alone.
bool is_rare(uint64_t strangers, uint64_t steady_callers);

// The callers of one destination and port that meet the rule.
struct Beacon {
  Key destination;
  Key port;
  bool is_rare = false;
  std::vector<Caller> callers;
};

std::vector<Beacon> find_beacons(Key destination, TargetCounts counts);

Finding describe(Beacon beacon, uint64_t bin_seconds);

// Takes these hosts out of a finding, and returns whether it still has a source and a destination.
// The targets of a scan stay: a good host that is scanned is still news.
bool hide(Finding& finding, const Networks& known_good);

}  // namespace tidecp::findings

#pragma once

// A beacon is a destination and port with steady callers. Clients of an ordinary service can be as
// steady, so what tells them apart is whether anyone else calls that destination.

#include <map>
#include <optional>

#include "findings/book.h"
#include "findings/fibres.h"
#include "findings/finding.h"

namespace tidecp::findings {

// A source that calls one destination and port about as often in every bin.
struct Caller {
  Key source;
  float level = 0;    // Flows in a usual bin.
  float wobble = 0;   // The mean distance from that, as a share of it.
  uint32_t bins = 0;  // In which it kept to that level.
  double flows = 0;
  uint64_t first_bin = 0;  // In epoch seconds.
  uint64_t last_bin = 0;
};

// Nothing if the fibre is not steady. It leaves `source` unset.
std::optional<Caller> steadiness(const Fibre& fibre, const tensor::Labels& bins,
                                 uint64_t bin_seconds);

// The steady callers of one destination and port.
struct Flock {
  uint64_t size = 0;
  std::vector<Caller> callers;  // The strongest.

  void add(const Flock& other);
};

// What is counted about one destination. The counts of workers add.
struct TargetCounts {
  uint64_t strangers = 0;  // Fibres that are not steady. A worker stops once it has too many.
  std::map<Key, Flock> by_port;
  bool passed_over = false;  // By a worker that knows it to be popular.

  void add(const TargetCounts& other);
};

// Whether a destination with so many fibres of each kind is one that ordinary traffic leaves alone.
bool is_rare(uint64_t strangers, uint64_t steady_callers);

std::vector<Finding> find_beacons(Key destination, const TargetCounts& counts,
                                  uint64_t bin_seconds);

// A monitor, or a scan that is repeated, calls many targets steadily. This takes out the beacons
// that have only such callers, or that are part of a scan, there or in the book.
void drop_sweeps(std::vector<Finding>& found, const Book& book);

}  // namespace tidecp::findings

#pragma once

// What is counted about one source. Tiles divide a source's fibres between them, so their counts
// add.

#include <map>
#include <vector>

#include "base/key.h"
#include "base/types.h"

namespace tidecp::findings {

// A source's fibres to one destination, whose labels are then ports, or on one port, whose labels
// are then destinations.
struct Fan {
  uint64_t width = 0;  // Distinct labels.
  uint64_t cells = 0;
  double flows = 0;
  uint64_t seen_once = 0;    // Labels that have a cell in just one bin.
  uint64_t busy = 0;         // Destinations that many others call.
  uint64_t reply_ports = 0;  // Labels in the range from which clients take their ports.
  std::map<Key, uint64_t> by_bin;
  std::map<Key, uint64_t> by_network;  // Destinations, in the networks that have most.
  std::vector<Key> labels;             // The lowest few.

  void add(const Fan& other);

  // Keeps only the first `most` labels and as many networks.
  void trim(size_t most);
};

struct SourceCounts {
  uint64_t fibres = 0;
  std::map<Key, Fan> by_destination;   // Only those that might be scans,
  std::map<Key, Fan> by_port;          // and likewise.
  bool has_more_destinations = false;  // That might be, too.
  bool abandoned = false;              // The source is too large for a quick survey.

  void add(const SourceCounts& other);
};

}  // namespace tidecp::findings

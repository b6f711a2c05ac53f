#pragma once

#include "tools/generator/stream.h"

namespace tidecp::generator {

// What a stream turns out to hold.
struct Census {
  uint64_t nonzeros = 0;
  uint64_t hosts = 0;
  uint64_t ports = 0;
  double ipv6_share = 0;       // Of hosts.
  double repeat_share = 0;     // Of entries.
  double late_share = 0;       // Of entries: those sent once their hour was over.
  double least_new_share = 1;  // Of an hour's sources, over all hours but the first.
  double most_new_share = 0;
  double heavy_share = 0;      // Of nonzeros: those of the three largest sources.
  double hot_share = 0;        // Of nonzeros: those of the largest destination.
  double adjacent_share = 0;   // Of IPv4 sources: those for which the next address is a host too.
  double same_port_share = 0;  // How often a destination's first two cells have the same port.

  // The distinct pairs of source and port in the first tenth of the last hour, over those in a
  // random tenth of that hour. It is 1 if flows come in random order.
  double mixing = 0;
};

// Reads every entry, on all threads, and trusts nothing that the stream says of itself. Cells, and
// so the shares of repeats and of heavy hosts, are counted on a sample once there are over 50
// million entries.
Census take_census(const Stream& stream);

}  // namespace tidecp::generator

#pragma once

// A distributed scan is divided among sources, each of which may do too little to be a scanner.

#include <map>

#include "findings/report.h"
#include "findings/track.h"

namespace tidecp::findings {

// The probes that some sources have sent to one target: a host, or one port of a network. Those of
// different sources add up.
struct Probes {
  std::vector<Key> sources;  // Ascending.
  std::vector<Key> labels;   // The ports of the host, or the hosts of the network, likewise.
  std::vector<Key> bins;     // Likewise.
  uint64_t fibres = 0;
  uint64_t most_of_one = 0;  // The fibres of the source that has most.
  double flows = 0;

  void add(const Probes& other);
};

using Shares = std::map<Subject, Probes>;

// The targets in which a source may have a share. These are all of its tracks.
Shares shares_of(Key source, std::span<const Track> tracks, uint64_t retained_bins);

// Collective. The scans that the shares of all members' sources make up, on the root.
Scans distributed_scans(Team& team, std::span<const Shares* const> shares);

}  // namespace tidecp::findings

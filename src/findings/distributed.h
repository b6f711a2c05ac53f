#pragma once

// A distributed scan is divided among sources, each of which may do too little to be a scanner.

#include <map>

#include "findings/report.h"
#include "findings/track.h"

namespace tidecp::findings {

// The probes that one source has sent to one target: a host, or one port of a network. Their labels
// are the ports of the host, or the hosts of the network. Findings store it.
struct Share {
  // How it returned to its targets. Irregular shares count only if the sources swap them.
  enum class Habit : uint8_t { kSingle, kRepeated, kIrregular };

  Key source;
  uint64_t fibres = 0;
  double flows = 0;
  Habit habit = Habit::kSingle;
  std::vector<std::pair<uint64_t, KeySet>> bins;  // Each with the labels that it was the first of.

  static Share of(Key source, std::span<const Track* const> probes, Key Track::* label);
  void add(const Share& other);  // Of other fibres of the same source.
};

using Shares = std::map<Subject, Share>;

// The targets in which a source may have a share. These are all of its tracks.
Shares shares_of(Key source, std::span<const Track> tracks, const Terms& terms);

// Collective. The scans that the shares of all members' sources make up, on the root.
Scans distributed_scans(Team& team, std::span<const Shares* const> shares);

// The scan of these shares, if they have sources and targets enough, however they divide those.
std::optional<Finding> scan_if_wide(const Subject& target, std::span<const Share* const> shares);

// What the other sources of a scan make up, if that is still one. The scan must have its `parts`.
std::optional<Finding> scan_without(const Finding& scan, const Networks& sources);

}  // namespace tidecp::findings

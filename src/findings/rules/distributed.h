#pragma once

// A distributed scan is divided among sources, each of which may do too little to be a scanner.

#include <absl/functional/function_ref.h>

#include <map>

#include "findings/rules/passes.h"
#include "findings/rules/report.h"
#include "findings/rules/track.h"

namespace tidecp::findings {

// The probes of one bin.
struct Tries {
  uint64_t all = 0;
  uint64_t last_of_one_day = 0;  // Those that end a fibre which no other day has.
  uint64_t light = 0;            // Those of light fibres, and the first of each heavy one.

  void add(const Tries& other) {
    *this = {all + other.all, last_of_one_day + other.last_of_one_day, light + other.light};
  }
};

// The probes that one source has sent to one target: a host, or one port of a network. Their labels
// are the ports of the host, or the hosts of the network.
struct Share {
  // How it returned to its targets. Irregular shares count only if the sources swap them.
  enum class Habit : uint8_t { kSingle, kRepeated, kIrregular };

  Key source;
  uint64_t fibres = 0;
  double flows = 0;
  Habit habit = Habit::kSingle;
  std::vector<std::pair<uint64_t, KeySet>> bins;  // Each with the labels that it was the first of.
  Sums<uint64_t, Tries> tries;                    // By bin. Findings store all but these.

  static Share of(Key source, std::span<const Track* const> probes, Key Track::* label);
  void add(const Share& other);  // Of other fibres of the same source.
};

using Shares = std::map<Subject, Share>;

// Those in a scan's `parts`, which it must have.
std::vector<Share> shares_of(const Finding& scan);

// Whether a fibre may be part of a share of a network, or else of a host's ports.
bool may_be_of_share(const Track& track, bool is_of_network, const Terms& terms);

// That of some probes with so many flows, or nothing if they are a client's or a monitor's.
std::optional<Share::Habit> habit_of(const Passes& passes, double flows);

// The sources that may have a share in a target, and the most fibres that they have there.
struct CrewSize {
  uint64_t sources = 0;
  uint64_t fibres = 0;

  void add(const CrewSize& other) { *this = {sources + other.sources, fibres + other.fibres}; }
};

// Collective. The targets that have sources enough for a scan, ascending. The root adds to
// `crowded_out` those whose probes it has no room for.
std::vector<Subject> choose_targets(Team& team, const std::map<Subject, CrewSize>& mine,
                                    std::vector<Subject>& crowded_out);

// Collective. The scans that all members' shares in those targets make up, on the root. `stream` is
// called once, and passes on those of each source. They are summed as they come.
using ShareVisitor = absl::FunctionRef<void(const Shares&)>;
std::vector<Packed> distributed_scans(Team& team, std::span<const Subject> targets,
                                      absl::FunctionRef<void(ShareVisitor)> stream);

// The scan of these shares, if they have sources and targets enough, however they divide those.
std::optional<Finding> scan_if_wide(const Subject& target, std::span<const Share* const> shares);

// What the other sources of a scan make up, if that is still one. The scan must have its `parts`.
std::optional<Finding> scan_without(const Finding& scan, const Networks& sources);

}  // namespace tidecp::findings

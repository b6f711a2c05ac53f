#pragma once

// What the leader makes of the neighbours' reports of silence. See journal/pulses.md.

#include <absl/functional/function_ref.h>

#include "cluster/leader/report.h"

namespace tidecp::leader {

// A node that its neighbours find silent is waited for only this long.
inline constexpr Duration kWitnessedSilence = 1s;

struct Silences {
  fragments::NodeSet certain;  // The next attempt leaves these out,
  fragments::NodeSet likely;   // and waits a little to learn about these.
};

// A node is silent if the leader does not hear it, and every neighbour that the leader hears finds
// it silent too. `members` ascend. `unheard` says how long ago the leader heard a node.
Silences find_silences(std::span<const NodeId> members, const Reports& reports,
                       absl::FunctionRef<Duration(NodeId)> unheard, Duration forbearance);

}  // namespace tidecp::leader

#pragma once

// Whose fault it is that connections keep breaking. See journal/bad-links.md.

#include <span>

#include "cluster/leader/report.h"

namespace tidecp::leader {

// Those of `nodes` without which no connection among the rest has broken lately, if that leaves
// about a majority of the `voters`. It names none until the breaks of one have gone on for a while,
// since a single break costs only a resend. Nor does it name a worker for fewer than `least_links`
// bad links. The nodes ascend, and each has a report.
fragments::NodeSet find_breaking(std::span<const NodeId> nodes, const Reports& reports,
                                 const fragments::NodeSet& voters,
                                 const fragments::NodeSet& workers, size_t least_links);

}  // namespace tidecp::leader

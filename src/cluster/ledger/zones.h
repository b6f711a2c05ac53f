#pragma once

#include <span>

#include "cluster/ledger/roster.h"

namespace tidecp::ledger {

// For each of these ascending workers, the one that holds the second copy of its rows. Each holds
// one copy, and of another zone's rows unless a zone has most of the workers. The list is empty if
// all are in one zone: each then has the next for its backup.
std::vector<NodeId> backups_across_zones(const Roster& roster, std::span<const NodeId> workers);

// Says which zone the cluster would not outlive. It is empty if there is none, or none is named.
std::string zone_warning(const Roster& roster);

}  // namespace tidecp::ledger

#pragma once

// What a cluster must get done. Each of these lets time pass, and throws Violation if it is late.

#include "testing/simulation/clients.h"

namespace tidecp::simulation {

// A new batch is acknowledged and then read in a version, through `healthy` nodes only. Returns how
// long that took.
Duration demand_progress(Cluster& cluster, Clients& clients, const std::set<NodeId>& healthy,
                         Duration limit = 90s);

// A new batch is refused, and the latest version is still served.
void demand_refusal(Cluster& cluster, Clients& clients);

// The nodes that the cluster lists as up. It asks the leader, and lists none without one.
std::set<NodeId> nodes_up(Cluster& cluster);

// Asks a node for all stored cells. It is kCorrupt if they are not those of its latest version.
std::optional<Error> compare_cells(Cluster& cluster, NodeId asked, const History& history);

// Every node is up, every acknowledged batch is published, every node serves that version, and the
// stored cells are the clients'. The clients must have finished.
void demand_convergence(Cluster& cluster, Clients& clients);

// The nodes agree on the ledger, the log is safe and short, and what nobody needs has been freed.
void demand_tidiness(Cluster& cluster);

}  // namespace tidecp::simulation

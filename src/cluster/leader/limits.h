#pragma once

#include "cluster/leader/report.h"

namespace tidecp::leader {

// What the cluster may take and keep.

// Why batches must be refused, if they must. It needs some workers, and a report from each.
ledger::RefuseFor refusal(const ledger::State& state, const Reports& reports);

// For when the nodes that run cannot hold the tensor.
ledger::RefuseFor too_few_nodes();

// How many time bins to model and to store. Expiry cannot be undone, so the cluster keeps fewer
// than it does now only when every member last asked for the same, whether it works or not. Any one
// member can make it keep more.
ledger::Retain retention(const ledger::State& state, const Reports& reports);

// Whether every member last asked for no retention.
bool none_wants_window(const ledger::State& state, const Reports& reports);

}  // namespace tidecp::leader

#pragma once

// While a cluster is upgraded its members are of two releases, which their protocols tell apart.
// An attempt's workers are all of one, and the members of the other *stand by*: they vote, store
// fragments, take batches and answer reads. See journal/one-release-computes.md.

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

// The newest protocol that a member's latest boot speaks, or 0 if that is not known.
uint32_t release_of(const State& state, NodeId node);

// Whether both are known, and the first is of an earlier release.
bool is_older(const State& state, NodeId node, NodeId other);

// The release of the attempt's workers. It is unset if they are of two, or one has restarted since.
// No node may then join the attempt.
std::optional<uint32_t> working_release(const State& state);

// The members that are not of the working release. It is empty if that is unset.
fragments::NodeSet standbys(const State& state);

}  // namespace tidecp::ledger

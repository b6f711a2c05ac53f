#pragma once

#include "cluster/leader/report.h"

namespace tidecp::leader {

// What the cluster may take and keep. Both need some workers, and a report from each.

inline constexpr std::string_view kTooFewForTensor =
    "too many nodes are down, and the others lack the memory for their tiles";

// Why batches must be refused, or nothing.
std::string refusal(const ledger::State& state, const Reports& reports);

// How many time bins to keep, if every worker asks for the same.
std::optional<uint64_t> agreed_retention(const ledger::State& state, const Reports& reports);

}  // namespace tidecp::leader

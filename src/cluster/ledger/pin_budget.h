#pragma once

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

// About what the ledger would hold for pinned versions if `chosen` took a pin of this name: their
// components and placements. It is 0 if that would add no version to other pinned ones.
// The same on every node. That version must be retained.
size_t pinned_bytes_with(const State& state, Version chosen, const std::string& name);

}  // namespace tidecp::ledger

#pragma once

#include "cluster/ledger/state.h"
#include "intake/headroom.h"

namespace tidecp::intake {

// How many voters take tiles once a largest minority has failed.
size_t fewest_heirs(const ledger::State& state);

// Fills in what the sample of a node that takes tiles says of failures, and of an even share.
void note_failover(const ledger::State& state, MemorySample& sample);

}  // namespace tidecp::intake

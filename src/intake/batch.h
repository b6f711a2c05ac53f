#pragma once

#include <map>

#include "cluster/ledger/state.h"
#include "tensor/entries.h"

namespace tidecp::intake {

// A batch on its way into the log.
struct Batch {
  ledger::BatchStub stub;
  Bytes entries;      // Encoded. Those that are ahead of the clock are left out.
  uint64_t time = 0;  // With retention, the median time of those that are left.
};

// How many entries a batch has in each time bin.
using TimeCounts = std::map<uint64_t, uint64_t>;

// The last time that a cluster with retention stores. A row dated later would stay until its day
// came. The window counts too, so that a node whose clock was reset does not drop real traffic.
uint64_t horizon(const ledger::State& state, int64_t wall_seconds);

// Without a horizon, the times are not looked at and all entries are kept.
std::pair<Batch, TimeCounts> make_batch(ledger::BatchId id, tensor::Entries entries,
                                        std::optional<uint64_t> horizon);

uint64_t entries_before(const TimeCounts& times, std::optional<Key> window_start);

}  // namespace tidecp::intake

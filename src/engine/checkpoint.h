#pragma once

// A checkpoint is one coded object from each worker: the model's summary, then the cells and the
// rows of each of its tiles, as segments that can be read alone.

#include "engine/share.h"
#include "engine/site.h"

namespace tidecp::engine {

// Whether the log has grown long, or is damaged, unsafe or wasteful. Needs the lock.
// An `idle` cluster also saves a short log, so that its model outlives a restart of every node.
bool checkpoint_is_due(const Attempt& attempt, bool idle);

// Collective. Saves a published share, and has the root record it. Returns false on every member if
// some member could not write.
bool write_checkpoint(const Attempt& attempt, Team& team, const Share& share);

// These read whatever `checkpoint` has in `ranges`, which ascend. It may be the empty checkpoint.
void restore_cells(const Attempt& attempt, const ledger::Checkpoint& checkpoint,
                   std::span<const Range> ranges, tensor::CellStore& store);
cp::Model restore_model(const Attempt& attempt, const ledger::Checkpoint& checkpoint,
                        std::span<const Range> ranges);

}  // namespace tidecp::engine

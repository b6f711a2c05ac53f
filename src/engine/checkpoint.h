#pragma once

// A checkpoint is one coded object from each worker. Its segments can be read alone: the model's
// summary, then for each of the worker's tiles the cells and the rows, where it has those.

#include "engine/share.h"
#include "engine/site.h"

namespace tidecp::engine {

// Collective. Saves a published share part by part, and has the root record each. Returns false on
// every member if some member could not write.
bool write_checkpoints(const Attempt& attempt, Team& team, Share share);

// These read whatever lies in `ranges`, which ascend. A checkpoint may be the one with no writers.
void restore_cells(const Attempt& attempt, std::span<const ledger::Saved> checkpoints,
                   std::span<const Range> ranges, tensor::CellStore& store);
cp::Model restore_model(const Attempt& attempt, const ledger::Checkpoint& checkpoint,
                        std::span<const Range> ranges);

}  // namespace tidecp::engine

#pragma once

// Writing checkpoints to the coded store, and reading them back.

#include "engine/attempt/share.h"
#include "engine/attempt/site.h"
#include "engine/save/manifest.h"

namespace tidecp::engine {

// Collective. Saves the share of a published version as plan_save() says, and has the root record
// each checkpoint. Returns false on every member if some member could not write.
bool write_checkpoints(const Attempt& attempt, Team& team, Share share, Version version,
                       bool with_model);

// Collective. The same for one checkpoint of these times alone. `version` may be one that is to
// come.
bool save_times(const Attempt& attempt, Team& team, const Share& share, Version version,
                tensor::Times times);

// It is empty if that node wrote none.
Manifest restore_manifest(const Attempt& attempt, const ledger::Checkpoint& checkpoint,
                          NodeId writer);

// These read whatever lies in the region, or in `ranges`, which ascend. Those are tiles of the
// store. A checkpoint may be one with no writers.
void restore_cells(const Attempt& attempt, std::span<const ledger::Saved> checkpoints,
                   const ledger::Region& region, tensor::CellStore& store);
cp::Model restore_model(const Attempt& attempt, const ledger::Checkpoint& checkpoint,
                        std::span<const Range> ranges);

}  // namespace tidecp::engine

#pragma once

// Reading checkpoints back.

#include "engine/attempt/cell_totals.h"
#include "engine/attempt/share.h"

namespace tidecp::engine {

// When a restore had the sealed files, the bins that were saved whole, and the overlay too.
struct RestoreTimes {
  Duration files{};
  Duration bins{};
  Duration all{};
};

// Gives the store what the checkpoints hold of a region, whose ranges are tiles that it has no
// cells in. Sealed cells stay in their files, which need not be on this node's disk.
RestoreTimes restore_cells(const Attempt& attempt, std::span<const ledger::Saved> checkpoints,
                           const ledger::Region& region, tensor::CellStore& store);

// The model with its rows in `ranges`, which ascend. The checkpoint may be one with no writers.
cp::Model restore_model(const Attempt& attempt, const ledger::Checkpoint& checkpoint,
                        std::span<const Range> ranges);

// What the whole tensor came to when the checkpoint was written, if that says so.
std::optional<CellTotals> restore_totals(const Attempt& attempt,
                                         const ledger::Checkpoint& checkpoint);

}  // namespace tidecp::engine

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

struct Restored {
  std::vector<tensor::CellStore> by_region;
  RestoreTimes took;
};

// What the checkpoints hold of each region, in a copy of the `blank` store. Sealed cells stay in
// their files. Those of the `copied` times are brought to this node's disk.
Restored restore_cells(const Attempt& attempt, std::span<const ledger::Saved> checkpoints,
                       std::span<const ledger::Region> regions, const tensor::CellStore& blank,
                       std::span<const tensor::Times> copied = {});

// The model with its rows in `ranges`, which ascend. The checkpoint may be one with no writers.
cp::Model restore_model(const Attempt& attempt, const ledger::Checkpoint& checkpoint,
                        std::span<const Range> ranges);

// What the whole tensor came to when the checkpoint was written, if that says so.
std::optional<CellTotals> restore_totals(const Attempt& attempt,
                                         const ledger::Checkpoint& checkpoint);

}  // namespace tidecp::engine

#pragma once

// Between a share's OldPeriods and the checkpoints.

#include "engine/attempt/share.h"

namespace tidecp::engine {

// Collective, for a share that is whole. Counts the sealed periods, if their files have so many
// labels that a recovery should defer them.
void count_old_periods(const Attempt& attempt, Team& team, Share& share);

// Collective. Whether any member reads some of its sealed cells from other nodes.
bool any_lacks_files(const Attempt& attempt, Team& team, const Share& share);

// The cells of some deferred regions, read apart from the share.
class DeferredCells {
 public:
  DeferredCells(const Attempt& attempt, std::vector<ledger::Region> regions,
                const tensor::CellStore& blank);

  // The store has the tiles and the labels of the `blank` one.
  void give_to(OldPeriods& periods, tensor::CellStore& store) const;
  void give_to(Share& share) const { give_to(share.old_periods, share.store); }

 private:
  std::vector<ledger::Region> regions_;
  std::vector<tensor::CellStore> cells_;
};

// Adds the entries to the share's cells, after any deferred ones of their times.
tensor::Cells apply_entries(const Attempt& attempt, std::span<const tensor::PackedEntries> entries,
                            ledger::StripeNumber through, Share& share);

}  // namespace tidecp::engine

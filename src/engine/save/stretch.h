#pragma once

#include "cluster/ledger/catalog.h"
#include "tensor/entries/packed_entries.h"

namespace tidecp::engine {

// Stripes to replay on top of the checkpoints. After a save that was cut short, some checkpoints
// already hold their part of them.
struct Stretch {
  ledger::StripeNumber after = 0;
  ledger::StripeNumber through = 0;
  std::vector<ledger::Region> saved;

  // Removes the entries that lie in `saved`.
  void drop_saved(tensor::PackedEntries& entries, Atom atom) const;
};

// Those that bring the catalog's checkpoints up to `through`, in order. None spans `cut`.
// It reads no stripes.
std::vector<Stretch> stretches_to_replay(const ledger::Catalog& catalog,
                                         ledger::StripeNumber through,
                                         ledger::StripeNumber cut = 0);

}  // namespace tidecp::engine

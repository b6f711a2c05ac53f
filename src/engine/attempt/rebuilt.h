#pragma once

#include "engine/attempt/share.h"

namespace tidecp::engine {

// One worker's cells, as far as a recovery has rebuilt them. If another failure comes before the
// next version, the next recovery goes on from these. A copy is a cheap snapshot.
struct Rebuilt {
  // Names the latest version and the checkpoints. Once either changes, the cells are of no use.
  using Basis = std::array<uint64_t, 6>;
  static Basis basis_of(const ledger::State& state) {
    const ledger::Catalog& catalog = state.catalog;
    return {state.latest_version(),   state.latest() != nullptr ? state.latest()->attempt : 0,
            catalog.saved_through,    catalog.newest().through,
            catalog.newest().attempt, catalog.checkpoints.size()};
  }

  Basis basis{};
  Version version = 0;                // The one that was recovered, which may be an earlier one.
  bool has_own_tiles = false;         // The store also has the worker's share of that version.
  ledger::AttemptNumber attempt = 0;  // The last that worked on it,
  Shared<std::vector<NodeId>> heirs;  // and the workers that it gave tiles.

  tensor::CellStore store;
  OldPeriods old_periods;
  std::vector<Range> restored;  // The adopted tiles, which have their cells from the checkpoints.
  std::vector<Range> replayed;  // Those of them that have had the log's entries too.

  // What that replay changed, by the stripes after the second. See Share::unchecked.
  ChangeList changes;
  std::optional<ledger::StripeNumber> changes_after;  // Unset if it differs between the tiles.

  bool has_other_changes(ledger::StripeNumber after) const {
    return !replayed.empty() && changes_after != after;
  }
};

}  // namespace tidecp::engine

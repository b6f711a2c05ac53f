#pragma once

#include "engine/attempt/cell_totals.h"
#include "partition/planner.h"

namespace tidecp::engine {

// What each worker tells the root after a step.
struct Tally {
  partition::Load load;
  partition::Load largest_tile;
  uint64_t tiles = 0;
  uint64_t unsealed = 0;  // The pieces in its memory.
  CellTotals cells;
  uint64_t arrived = 0;           // The entries of this step,
  Key newest_time;                // and the latest time among them.
  std::optional<double> imprint;  // Of its cells, if they may be fractions and none is deferred.
  uint64_t routed = 0;            // The entries that it dealt out in this step,
  Duration routing{};             // and how long that took it.
  Duration applying{};            // How long it took to store those that arrived.
  float fullness = 0;             // See Site::fullness.
  Duration waking{};              // See net::Mailbox::take_waking().
};

inline double stored_cells(std::span<const Tally> tallies) {
  double cells = 0;
  for (const Tally& tally : tallies) cells += tally.load.stored;
  return cells;
}

}  // namespace tidecp::engine

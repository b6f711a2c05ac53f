#pragma once

#include "partition/forecast.h"

namespace tidecp::partition {

// Deals pieces of heavy slices from the workers that the round would overload to others. No piece
// holds the first position of a slice, so no row changes its owner. A source that has just turned
// heavy has few cells to move, and a worker cuts only a few tiles. If the forecast is `counted`,
// workers that are still overloaded then lend out whole bursts, until they end: a source that sends
// seldom has few cells too.
Edits spread(const Placement& placement, const Forecast& forecast, std::span<const NodeId> workers,
             Strategy strategy, const Weights& weights = {});

}  // namespace tidecp::partition

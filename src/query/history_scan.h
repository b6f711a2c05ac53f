#pragma once

#include "history/archive.h"
#include "query/collector.h"

namespace tidecp::query {

// What one task reads of the history. No two parts of a query share a cell.
struct HistoryPart {
  ledger::HistoryView view;
  Range range;
};

// Deals what a query needs of a history to so many nodes, of which any can read any part.
std::vector<std::vector<HistoryPart>> deal(const ledger::HistoryView& history, const Query& query,
                                           Range positions, size_t nodes, const Policy& policy);

void scan(history::Archive& archive, std::span<const HistoryPart> parts, const Query& query,
          Tally& tally, Effort& effort);

}  // namespace tidecp::query

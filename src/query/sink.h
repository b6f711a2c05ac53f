#pragma once

#include "flows/schema.h"
#include "flows/unsure.h"
#include "query/boxes.h"
#include "query/tally.h"

namespace tidecp::query {

// Where the cells go that have passed a query's sets of keys. It borrows the query and the tally.
struct Sink {
  Sink(const Query& query, const flows::Schema& schema, Tally& tally);

  // The total that a cell counts toward, or null. It lasts until that slot's next call.
  Total* total_of(std::array<Key, kMaxModes> cell, int slot) const {
    if (is_flows) cell[flows::kPort] = flows::plain_port(cell[flows::kPort]);
    if (boxes && !boxes->any_holds({cell.data(), needed.size()})) return nullptr;
    std::array<Key, kMaxModes> row;
    for (size_t i = 0; const uint8_t mode : query.group_by) row[i++] = cell[mode];
    return &tally.at(slot, {row.data(), query.group_by.size()});
  }

  // The modes to decode of a run or a file, which may have unsure cells to tell apart.
  std::vector<uint8_t> decoded(bool has_unsure) const;

  const Query& query;
  const int modes;
  const bool is_flows;
  Tally& tally;
  decltype(Query::keys) keys;   // The query's, as stored labels: a port stands for both of its own.
  flows::KeyRanges unsure;      // The labels of unsure ports that it allows.
  std::vector<uint8_t> needed;  // The modes whose keys it reads.
  std::optional<BoxIndex> boxes;
};

}  // namespace tidecp::query

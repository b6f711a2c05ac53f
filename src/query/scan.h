#pragma once

#include "flows/schema.h"
#include "query/tally.h"
#include "tensor/store/cell_store.h"

namespace tidecp::query {

// Whether each range is made of whole tiles of the store.
bool has_tiles(const tensor::CellStore& store, std::span<const Range> ranges);

// Gives the tally the cells of such ranges that the query asks for. Each stored change is counted
// by itself, so nothing has to be merged or sorted.
void scan(const tensor::CellStore& store, const flows::Schema& schema,
          std::span<const Range> ranges, const Query& query, Tally& tally, Effort& effort);

}  // namespace tidecp::query

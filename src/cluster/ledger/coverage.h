#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/types.h"

namespace tidecp::ledger {

// The client's own name for a batch.
struct BatchId {
  std::string producer;
  uint64_t seq = 0;

  friend auto operator<=>(const BatchId&, const BatchId&) = default;
};

// Ascending inclusive ranges of seq that neither touch nor overlap.
using SeqRanges = std::vector<std::pair<uint64_t, uint64_t>>;
using Coverage = std::map<std::string, SeqRanges>;  // By producer.

bool covers(const Coverage& coverage, const BatchId& id);

// `seq` must be absent.
void insert(SeqRanges& ranges, uint64_t seq);

// All from `first` to `last` must be present.
void erase(SeqRanges& ranges, uint64_t first, uint64_t last);

}  // namespace tidecp::ledger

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

// Per producer, ascending inclusive ranges of seq that neither touch nor overlap.
using Coverage = std::map<std::string, std::vector<std::pair<uint64_t, uint64_t>>>;

bool covers(const Coverage& coverage, const BatchId& id);

// `id` must be absent for the first, and present for the second.
void insert(Coverage& coverage, const BatchId& id);
void erase(Coverage& coverage, const BatchId& id);

}  // namespace tidecp::ledger

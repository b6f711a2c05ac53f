#pragma once

// Sets of cells, by position and time.

#include <span>
#include <vector>

#include "tensor/columns/times.h"

namespace tidecp::ledger {

// The cells of these times in these ranges, which ascend and do not overlap.
struct Region {
  tensor::Times times;
  std::vector<Range> ranges = {Range()};

  bool contains(Position position, Key time) const;
  bool operator==(const Region&) const = default;
};

// What is left of `regions` outside `removed`. No region of the result is empty.
std::vector<Region> without(std::span<const Region> regions, const Region& removed);

// The keys next to `key`, which must not be the first or the last of all.
constexpr Key key_before(Key key) { return {key.high - (key.low == 0 ? 1 : 0), key.low - 1}; }
constexpr Key key_after(Key key) { return {key.high + (~key.low == 0 ? 1 : 0), key.low + 1}; }

}  // namespace tidecp::ledger

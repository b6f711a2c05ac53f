#pragma once

// Sets of positions, as ranges that ascend and do not overlap.

#include <span>
#include <vector>

#include "base/key.h"

namespace tidecp {

std::vector<Range> intersection(std::span<const Range> a, std::span<const Range> b);
std::vector<Range> difference(std::span<const Range> a, std::span<const Range> b);
bool contains(std::span<const Range> ranges, Position position);

// Those of `ranges` that have a position in `range`.
std::span<const Range> overlapping(std::span<const Range> ranges, Range range);

// The same positions, in as few ranges as can be.
std::vector<Range> coalesced(std::span<const Range> ranges);

}  // namespace tidecp

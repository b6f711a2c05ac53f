#pragma once

// Sets of positions, as ranges that ascend and do not overlap.

#include <span>
#include <vector>

#include "base/key.h"

namespace tidecp::ledger {

std::vector<Range> intersection(std::span<const Range> a, std::span<const Range> b);
std::vector<Range> difference(std::span<const Range> a, std::span<const Range> b);
bool contains(std::span<const Range> ranges, Position position);

}  // namespace tidecp::ledger

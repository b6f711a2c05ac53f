#include "cluster/ledger/regions.h"

#include <algorithm>

#include "base/ranges.h"

namespace tidecp::ledger {

bool Region::contains(Position position, Key time) const {
  return times.contains(time) && tidecp::contains(ranges, position);
}

std::vector<Region> without(std::span<const Region> regions, const Region& removed) {
  std::vector<Region> left;
  for (const Region& region : regions) {
    if (!region.times.meets(removed.times) || intersection(region.ranges, removed.ranges).empty()) {
      left.push_back(region);
      continue;
    }
    const auto [first, last] = region.times;
    const tensor::Times both{std::max(first, removed.times.first),
                             std::min(last, removed.times.last)};
    if (first < both.first) left.push_back({{first, key_before(both.first)}, region.ranges});
    std::vector<Range> beside = difference(region.ranges, removed.ranges);
    if (!beside.empty()) left.push_back({both, std::move(beside)});
    if (both.last < last) left.push_back({{key_after(both.last), last}, region.ranges});
  }
  return left;
}

}  // namespace tidecp::ledger

#include "query/query.h"

namespace tidecp::query {

flows::KeyRanges Query::times_within(int modes, tensor::Times part) const {
  const flows::KeyRange both{std::max(times.first, part.first), std::min(times.last, part.last)};
  std::vector<flows::KeyRange> ranges =
      keys[modes - 1] ? keys[modes - 1]->all() : std::vector{both};
  for (flows::KeyRange& range : ranges) {
    range = {std::max(range.first, both.first), std::min(range.last, both.last)};
  }
  return flows::KeyRanges(std::move(ranges));
}

}  // namespace tidecp::query

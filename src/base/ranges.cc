#include "base/ranges.h"

#include <algorithm>

namespace tidecp {

std::vector<Range> intersection(std::span<const Range> a, std::span<const Range> b) {
  std::vector<Range> both;
  for (const Range range : a) {
    for (const Range other : overlapping(b, range)) both.push_back(overlap(range, other));
  }
  return both;
}

std::vector<Range> difference(std::span<const Range> a, std::span<const Range> b) {
  std::vector<Range> gaps;
  Range rest;
  for (const Range range : b) {
    if (range.first > rest.first) gaps.push_back({rest.first, range.first - 1});
    if (range.last == rest.last) return intersection(a, gaps);
    rest.first = range.last + 1;
  }
  gaps.push_back(rest);
  return intersection(a, gaps);
}

bool contains(std::span<const Range> ranges, Position position) {
  const auto range = std::ranges::lower_bound(ranges, position, {}, &Range::last);
  return range != ranges.end() && range->first <= position;
}

std::span<const Range> overlapping(std::span<const Range> ranges, Range range) {
  return {std::ranges::lower_bound(ranges, range.first, {}, &Range::last),
          std::ranges::upper_bound(ranges, range.last, {}, &Range::first)};
}

std::vector<Range> coalesced(std::span<const Range> ranges) {
  std::vector<Range> few;
  for (const Range range : ranges) {
    if (few.empty() || few.back().last + 1 != range.first) few.push_back(range);
    few.back().last = range.last;
  }
  return few;
}

}  // namespace tidecp

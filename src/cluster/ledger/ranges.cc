#include "cluster/ledger/ranges.h"

#include <algorithm>

namespace tidecp::ledger {
namespace {

auto first_reaching(std::span<const Range> ranges, Position position) {
  return std::ranges::partition_point(ranges, [&](Range range) { return range.last < position; });
}

}  // namespace

std::vector<Range> intersection(std::span<const Range> a, std::span<const Range> b) {
  std::vector<Range> both;
  for (const Range range : a) {
    for (auto other = first_reaching(b, range.first);
         other != b.end() && other->first <= range.last; ++other) {
      both.push_back({std::max(range.first, other->first), std::min(range.last, other->last)});
    }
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
  const auto range = first_reaching(ranges, position);
  return range != ranges.end() && range->first <= position;
}

}  // namespace tidecp::ledger

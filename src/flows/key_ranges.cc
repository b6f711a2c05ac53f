#include "flows/key_ranges.h"

namespace tidecp::flows {

KeyRanges::KeyRanges(std::vector<KeyRange> ranges) {
  if (!std::ranges::is_sorted(ranges)) std::ranges::sort(ranges);
  for (const KeyRange& range : ranges) {
    if (range.last < range.first) continue;
    if (ranges_.empty() || ranges_.back().last < range.first) ranges_.push_back(range);
    ranges_.back().last = std::max(ranges_.back().last, range.last);
  }
}

std::span<const KeyRange> KeyRanges::meeting(Key least, Key greatest) const {
  const auto first = std::ranges::lower_bound(ranges_, least, {}, &KeyRange::last);
  return {first, std::ranges::upper_bound(first, ranges_.end(), greatest, {}, &KeyRange::first)};
}

KeyRanges KeyRanges::within(const KeyRanges& other) const {
  KeyRanges both;
  for (const auto& [first, last] : other.ranges_) {
    for (const KeyRange& own : meeting(first, last)) {
      both.ranges_.push_back({std::max(own.first, first), std::min(own.last, last)});
    }
  }
  return both;
}

std::optional<std::vector<Key>> KeyRanges::listed(size_t most) const {
  std::vector<Key> keys;
  for (const auto& [first, last] : ranges_) {
    if (first.high != last.high || last.low - first.low >= most - keys.size()) return std::nullopt;
    for (uint64_t i = 0; i <= last.low - first.low; ++i)
      keys.push_back({first.high, first.low + i});
  }
  return keys;
}

}  // namespace tidecp::flows

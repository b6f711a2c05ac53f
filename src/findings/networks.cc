#include "findings/networks.h"

#include <algorithm>

namespace tidecp::findings {

Networks::Networks(std::span<const std::string> texts, const flows::Sites& sites) {
  std::vector<flows::Network> networks;
  std::ranges::transform(texts, std::back_inserter(networks), flows::parse_network);
  assign(sites.keys_of(std::move(networks)));
}

Networks Networks::of(std::vector<KeyRange> ranges, std::span<const Key> keys) {
  for (const Key key : keys) ranges.push_back({key, key});
  Networks networks;
  networks.assign(std::move(ranges));
  return networks;
}

void Networks::assign(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges);
  for (const KeyRange range : ranges) {
    const Key end = ranges_.empty() ? Key() : ranges_.back().last;
    if (!ranges_.empty() && range.first <= std::max(end, Key{end.high, end.low + 1})) {
      ranges_.back().last = std::max(end, range.last);
    } else {
      ranges_.push_back(range);
    }
  }
}

absl::uint128 Networks::size() const {
  absl::uint128 keys = 0;
  for (const auto& [first, last] : ranges_) keys += number_of(last) - number_of(first) + 1;
  return keys;
}

bool Networks::meets(KeyRange hosts) const {
  const auto next = std::ranges::lower_bound(ranges_, hosts.first, {}, &KeyRange::last);
  return next != ranges_.end() && next->first <= hosts.last;
}

std::vector<KeyRange> Networks::left_of(std::span<const KeyRange> ranges) const {
  std::vector<KeyRange> left;
  for (KeyRange rest : ranges) {
    auto own = std::ranges::lower_bound(ranges_, rest.first, {}, &KeyRange::last);
    bool has_rest = true;
    for (; has_rest && own != ranges_.end() && own->first <= rest.last; ++own) {
      if (rest.first < own->first) left.push_back({rest.first, key_of(number_of(own->first) - 1)});
      has_rest = own->last < rest.last;
      rest.first = key_of(number_of(own->last) + 1);
    }
    if (has_rest) left.push_back(rest);
  }
  return left;
}

}  // namespace tidecp::findings

#include "findings/column.h"

#include <algorithm>
#include <cmath>

namespace tidecp::findings {
namespace {

constexpr double kFaint = 0.2;  // Of the strongest label.
constexpr size_t kMaxGroups = 8;

std::span<const Loading> without_faint(std::span<const Loading> top) {
  const auto faint = std::ranges::find_if(top, [&](const Loading& loading) {
    return std::abs(loading.value) <= kFaint * std::abs(top.front().value);
  });
  return {top.begin(), faint};
}

double square(double x) { return x * x; }

}  // namespace

Spread spread_of(std::span<const Loading> top) {
  if (top.empty() || top.front().value == 0) return {};
  double squares = 0;
  double fourth_powers = 0;
  for (const Loading& loading : top) {
    squares += square(loading.value);
    fourth_powers += square(square(loading.value));
  }
  // The labels beyond the list hold the rest of the norm. None is above the list's last, so this
  // gives the least width that the column can have.
  fourth_powers += std::max(0.0, 1 - squares) * square(top.back().value);
  return {1 / fourth_powers, std::min(1.0, fourth_powers / square(top.front().value))};
}

std::vector<Key> standing_out(std::span<const Loading> top) {
  std::vector<Key> keys;
  for (const Loading& loading : without_faint(top)) keys.push_back(loading.key);
  return keys;
}

std::vector<Group> groups_of(std::span<const Loading> top) {
  std::vector<Group> groups;
  std::array<std::optional<size_t>, 2> open;  // By sign.
  for (const auto& [key, value] : without_faint(top)) {
    std::optional<size_t>& group = open[value < 0 ? 1 : 0];
    if (!group || std::abs(value) < kAlike * groups[*group].strength) {
      if (groups.size() == kMaxGroups) break;
      group = groups.size();
      groups.push_back({.strength = std::abs(value)});
    }
    groups[*group].keys.push_back(key);
  }
  return groups;
}

}  // namespace tidecp::findings

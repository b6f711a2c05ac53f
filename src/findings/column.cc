#include "findings/column.h"

#include <algorithm>
#include <cmath>

namespace tidecp::findings {
namespace {

// Labels below this share of the peak are the fit's noise.
constexpr double kStandsOut = 0.25;

}  // namespace

Side side_of(std::span<const Loading> top, int sign) {
  Side side;
  double seen = 0;
  double fourth_powers = 0;
  for (const Loading& loading : top) {
    const double square = double{loading.value} * loading.value;
    seen += square;
    const float value = loading.value * static_cast<float>(sign);
    if (value <= 0) continue;
    side.energy += square;
    fourth_powers += square * square;
    if (value >= kStandsOut * side.peak()) side.labels.push_back({loading.key, value});
  }
  if (side.labels.empty()) return side;

  // The labels beyond the list hold the rest of the norm, and none is above the list's last.
  const double unseen = std::max(0.0, 1 - seen) * side.energy / seen;
  side.energy += unseen;
  fourth_powers += unseen * top.back().value * top.back().value;
  side.width = side.energy * side.energy / fourth_powers;
  return side;
}

}  // namespace tidecp::findings

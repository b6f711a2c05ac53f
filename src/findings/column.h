#pragma once

#include <span>
#include <vector>

#include "findings/findings.h"

namespace tidecp::findings {

// The labels of one column that have one sign, with that sign taken off.
struct Side {
  std::vector<Loading> labels;  // Those that stand out, strongest first.
  double energy = 0;            // The side's share of the column's squared norm.

  // How many equal labels would be as concentrated: (sum of v^2)^2 / (sum of v^4). One label alone
  // has width 1, and faint ones add almost nothing.
  double width = 0;

  double peak() const { return labels.empty() ? 0 : labels.front().value; }
};

// `top` is the strongest part of a unit column, strongest first, and `sign` is 1 or -1.
Side side_of(std::span<const Loading> top, int sign);

}  // namespace tidecp::findings

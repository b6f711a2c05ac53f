#pragma once

#include <span>
#include <vector>

#include "findings/findings.h"

namespace tidecp::findings {

// A value is like a larger one if it is at least this share of it.
inline constexpr double kAlike = 0.75;

// How a unit column spreads over its labels. Signs do not matter here: where an actor is split over
// several components, they only say how those differ.
struct Spread {
  // How many equal labels would be as concentrated: 1 / sum of v^4. Faint ones add almost nothing.
  double width = 0;
  // Near 1 if the labels are about equal, and near 0 if a few tower over the rest.
  double evenness = 0;
};

// In all of these, `top` is a column's strongest labels, strongest first.
Spread spread_of(std::span<const Loading> top);

// The labels that are not faint beside the strongest.
std::vector<Key> standing_out(std::span<const Loading> top);

// Labels of one sign and like strength, strongest first, which are taken to act together.
struct Group {
  std::vector<Key> keys;
  double strength = 0;  // The magnitude of the first.
};

// The strongest few groups, down to the labels that are faint.
std::vector<Group> groups_of(std::span<const Loading> top);

}  // namespace tidecp::findings

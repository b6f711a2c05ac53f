#pragma once

// An *inventory* lists the patterns that a model leaves out, to find the groups that cross. One
// party of scouts sees only a sample of those patterns, and so seldom all of any one group.

#include "cp/search/scouts.h"

namespace tidecp::cp {

// A model's figures beside those of its tensor. It borrows the Gram matrices.
struct Standing {
  Settings settings;
  const PerMode& grams;
  double energy;
  double mean_energy;  // Of a cell.
};

// The energy of the weakest pattern that an inventory lists.
double least_useful(const Standing& model);

// The most that finds with these energies could gain by sharing the places of weak components.
double most_gain_by_sharing(const Standing& model, std::span<const double> energies);

struct Crossings {
  Scouts scouts;  // Of the patterns in the best groups, if any may be worth its components.
  // If it brings no fold, it stands until later finds add up to least_useful(), counted from this
  // energy. So one in which some patterns cross is taken again sooner.
  double unlisted;
};

// Takes an inventory. For a team of one.
Crossings scout_crossings(const Standing& model, const Residual& residual, uint64_t seed);

}  // namespace tidecp::cp

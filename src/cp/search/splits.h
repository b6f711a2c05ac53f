#pragma once

// A community whose members drift is better fitted by two components, one for its early hours and
// one for its late ones. No cell stands out for that, so no seed leads to it. Instead a scout
// starts from a component's own columns, with its sign changed from some time on.

#include "cp/search/scouts.h"

namespace tidecp::cp {

struct Split {
  size_t component = 0;
  Key time;         // The first of the later part.
  double gain = 0;  // An estimate.
};

// Tries some of the components of `explained`, most likely the strong ones, at the times of some
// `seeds`. `grams` are the model's, and the rest is as for send_scouts(). Collective. Returns the
// same on every member, with the largest gain first.
std::vector<Split> find_splits(const Layout& layout, const Shards& explained, const PerMode& grams,
                               std::span<const Seed> seeds, uint64_t seed, double mean_energy,
                               const Weights& weights);

// What a split must gain to join a contest. `weakest` are the components' losses, ascending. Local.
double least_split(std::span<const Split> splits, std::span<const double> weakest,
                   double allowance);

}  // namespace tidecp::cp

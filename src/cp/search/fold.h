#pragma once

// Patterns that a model can take in with no component of their own.
//
// Two components that are alike in all modes but two, as are a host scan and a flood on one port,
// form a matrix that they may split in any way. Some of those splits cancel, and can also hold a
// third pattern that *crosses* the two, as when the scanner goes on to the flooded host's ports.
// The split that gives each component one pattern is a saddle, at which ALS gains next to nothing.

#include "cp/search/scouts.h"

namespace tidecp::cp {

// The Gram matrices of a model's columns, followed by those of the first `count` finds. The model
// is the first columns of what the scouts took as explained.
PerMode widened(const PerMode& grams, const Scouts& scouts, size_t count);

struct Folded {
  // Per mode, T such that the widened factors times T are the model with the finds folded in.
  PerMode mix;
  double gain = 0;
  double lead = 0;  // The part of that which those finds could not gain in a usual contest.
};

// Folds each find that crosses a pair of components into that pair. The mix is of all finds. There
// is none unless the lead is a good part of the gate's `allowance`.
std::optional<Folded> fold(const PerMode& grams, const Scouts& scouts, double allowance);

// The finds' energies, strongest first. A fold is among them as a find that would gain as much in
// the place of the weakest component.
std::vector<double> energies_with_fold(const PerMode& grams, const Scouts& scouts,
                                       double allowance);

}  // namespace tidecp::cp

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

inline constexpr size_t kLargestFold = 8;  // In components. A larger group is folded in parts.

// How many components one group may get.
struct Widths {
  size_t least = 2;
  size_t most = 2;

  // Those of a nonnegative model cannot cancel. But one that blends three like patterns that cross
  // holds a third more than any of them, and a scout that starts in one of them stays there.
  static Widths up_to(size_t most, Settings settings) {
    return {1, settings.nonnegative() ? 1 : most};
  }
};

// Folds each group that crosses, as in groups.h, into fewer components, whether its
// patterns are finds or components now, and gives up the weakest others for that. The mix is of all
// finds. There is none unless the lead is a good part of the gate's `allowance`, or all of it if
// components would cancel for patterns that could have their own.
std::optional<Folded> fold(const PerMode& grams, const Scouts& scouts, double allowance,
                           Widths widths);

// Where three components cross, a refit could fold them and have room for the strongest `rival`.
// This is what it would gain beyond the gate's margin.
double forgone(const PerMode& grams, double rival, double allowance);

// What a pattern must have to take the place of each component. That is its loss, or its share of
// the energy of some that cancel, since as many patterns could replace them all.
std::vector<double> price_of_each(const PerMode& grams);
std::vector<double> prices(const PerMode& grams);  // The same, least first.

// The components that cancel for no gain, as when the third pattern has expired, or that hold less
// than as many patterns like the best `rival` would.
std::vector<size_t> spent_components(const PerMode& grams, double rival, double allowance);

}  // namespace tidecp::cp

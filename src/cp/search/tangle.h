#pragma once

// Components that cancel one another, and so fit more than their number suggests.
//
// A *family* is some components that are alike in all modes but time and one other, as are the
// attacks of different hours on one port of one server. If a combination of their time columns is
// nearly zero, a label of that other mode can have that combination as its row, many times over.
// This changes little where the family lives, but it magnifies the faint entries of their shared
// columns, which are then free to fit that label's cells elsewhere. So a port scan *rides* on the
// family, and gains the work of a dozen components for the price of one. ALS from a random start
// falls into such a model by chance. No scout leads into one, or out of one that no longer pays.

#include <optional>

#include "cp/algebra.h"

namespace tidecp::cp {

// The components' own energies over that of their sum. Above 1, they cancel.
double inflation(const PerMode& grams);

// Whether they cancel as much as a ride makes them. Less comes of patterns that overlap.
bool holds_a_ride(const PerMode& grams);

// Whether most components share a host, as in the logs of one site, or many share a few services.
// Only such models have been seen to gain by cancelling.
bool is_crowded(const PerMode& grams);

struct Ride {
  int mode;                 // The one, besides time, in which the family's members differ.
  std::vector<double> row;  // Added to a label's row, it makes ALS tie the family's time columns.
};

// A ride on the largest family, if there is one. `seed` picks the combination.
std::optional<Ride> ride_on(const PerMode& grams, uint64_t seed);

}  // namespace tidecp::cp

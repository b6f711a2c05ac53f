#pragma once

// A probe is the cheap kind of refresh. It sends scouts over the recent changes alone, to tell
// diffuse noise, which no refit could explain, from what might deserve a component.

#include <vector>

#include "cp/model.h"
#include "cp/search/holes.h"
#include "cp/watch.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// What the members must know of each other to choose the kind of refresh.
struct Census {
  double pieces;
  bool watching;   // Every member has the last refresh's watch,
  bool can_probe;  // and no changes that it has seen.
};

Census take_census(Team& team, const Model& frozen, const tensor::Cells& all,
                   const tensor::Cells& recent);

// The best patterns in the changes since the last look.
struct Suspects {
  std::vector<double> energies;  // Strongest first.
  std::vector<Holes> holes;
};

// The most that swapping the rivals and suspects for the model's weakest components could gain.
double owed(const Summary& summary, const Watch& watch, const Suspects& suspects);

// The accounts once a search has shown that a refit gains no more than `debt` now.
Accounts cleared(Settings settings, const Summary& summary, const Watch& watch,
                 const Suspects& suspects, double debt);

// The energies of the finds as a model of this kind could use them, strongest first. Collective.
std::vector<double> gauge(Context context, const Summary& summary, const Watch& watch,
                          Scouts& scouts);

// Adds `recent`, the changes since the last refresh, to the watch, and searches all that it then
// has. Taken apart, the slices of a block that comes slowly would each pass for noise. Changes that
// are missing stay booked until the next look. Collective.
Suspects probe(Context context, const Model& frozen, const tensor::Cells& recent, uint64_t seed,
               Watch& watch);

}  // namespace tidecp::cp

#pragma once

// A probe is the cheap kind of refresh. It sends scouts over the recent changes alone, to tell
// diffuse noise, which no refit could explain, from what might deserve a component.

#include <vector>

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// What one refresh leaves for the next. The figures that count are the root's.
struct Watch {
  std::vector<NodeId> members;  // Who hold the rows of `base`. Nobody does after regroup().
  Model base;                   // As of the last look or full refresh, with no watch of its own.
  tensor::Cells probed;         // This member's changes from then to the last probe.
  // The energies of the best patterns that `base` leaves out, strongest first.
  std::vector<double> rivals;

  double swept = 0;  // The gate's total of changed energy at the last sweep. Looks leave it.
  double pace = 0;   // What sweeps have lately gained for each unit of that.
};

// The most that swapping the rivals and suspects for the model's weakest components could gain.
double owed(const Summary& summary, const Watch& watch, std::span<const double> suspects);

// Adds `recent`, all changes since the last refresh, to the watch, and searches all that it then
// has. Taken apart, the slices of a block that comes slowly would each pass for noise. Returns
// the *suspects*: the energies of the best patterns, strongest first. Collective.
std::vector<double> probe(Context context, const Model& frozen, const tensor::Cells& recent,
                          uint64_t seed, Watch& watch);

}  // namespace tidecp::cp

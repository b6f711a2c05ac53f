#pragma once

// A probe is the cheap kind of refresh. It sends scouts over the recent changes alone, to tell
// diffuse noise, which no refit could explain, from what might deserve a component.

#include <vector>

#include "cp/model.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// What one refresh leaves for the next. All but the rows is the same on every member.
struct Watch {
  std::vector<NodeId> members;  // Who hold the rows of `base`. Nobody does after regroup().
  Model base;                   // As of that refresh's frozen version, with no watch of its own.
  // The energy of the best pattern left out when all cells were last read, plus what has come since
  // that scouts cannot see.
  double rival = 0;
  // The energies of the best patterns of each probe since, summed by their place.
  std::vector<double> suspects;

  double swept = 0;  // The gate's total of changed energy at the last sweep. Looks leave it.
  double pace = 0;   // What sweeps have lately gained for each unit of that.
};

// The most that swapping the watched patterns for the model's weakest components could gain. In a
// mature tensor it is negative, up to the allowance, by as much as the strongest falls short.
double owed(const Summary& summary, const Watch& watch);

// The watch as of `frozen`, given all changes since the model's own watch. Collective.
Watch probe(Context context, const Model& frozen, const tensor::Cells& recent, uint64_t seed);

}  // namespace tidecp::cp

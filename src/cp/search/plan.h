#pragma once

// Which contests a search holds, and how many of each.

#include "cp/search/search.h"

namespace tidecp::cp {

// What has happened since the last search.
struct Effort {
  double growth = 0;     // The share of the tensor's energy that has changed.
  double sudden = 0;     // The energy of the best pattern that checks have found in those changes.
  double unchecked = 0;  // That of the changes which no check has seen. Any find may lie in them.
  double swept = 0;      // The energy that the last sweep of all cells has gained.
  bool is_thorough = false;    // It tries all twins, since a crowded model owes its growth.
  bool has_inventory = false;  // The last one stands, since they have found little.
  // The *free work*, in sweeps, which may be spent however little has changed. It is a fixed
  // amount, so for a large tensor it is a small part of one sweep.
  double sweeps = 0;
  bool small = false;  // A full refresh costs so little that there is no call for checks.
  bool doubts_gains =
      false;  // They may be the chance of a sample, so only a lift can confirm them.
};

// `pieces` are those of the whole team's cells.
Effort effort_for(Settings settings, const Summary& summary, double pieces);

struct Searched {
  bool is_preferred = false;  // The best model has changed for another reason than its fit.
  bool was_upset = false;     // It has had as many tries as after a load.
};

// Between moves it calls `pause`, on this thread, which may end it by an exception.
Searched run_plan(Search& search, Effort effort, uint64_t seed, absl::FunctionRef<void()> pause);

// Whether ALS may go on gaining for long, as it does where components cancel, and on raw counts.
bool creeps(const Als& als, const Factors& model);

// Sweeps such a model, whose last sweep has gained this much, for as long as that pays.
// Returns the energy that it has left to gain, by the last run, if that is much. Collective.
double settle(const Als& als, Factors& model, double gained);

}  // namespace tidecp::cp

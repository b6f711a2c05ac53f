#pragma once

// The search's contest (search.h) on all cells of any team, so that no core decides what it can
// find. Scouts join the model as further columns, ALS fits them all, and the widened model is
// pruned back to its rank.

#include "cp/solve/als.h"

namespace tidecp::cp {

struct OpenContests {
  std::optional<double> last_sweep;  // What the last winner's last sweep gained, if one has won.
  std::vector<double> rivals;        // The energies of the last scouts that lost, descending.
};

// Holds contests until so many parties in a row have found nothing that matters. `model` is swept,
// before and afterwards. Collective.
OpenContests hold_open_contests(const Als& als, Factors& model, int idle_parties, uint64_t seed);

// One contest with a wider model that a core has led to, in which every host has been solved. It
// makes no sweep unless that promises `least_gain`.
OpenContests hold_open_contest(const Als& als, Factors& model, Factors wide, double least_gain);

// How many further columns this member's memory allows. Local.
size_t affordable_scouts(const Als& als, const Factors& model);

}  // namespace tidecp::cp

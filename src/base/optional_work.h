#pragma once

#include <atomic>

#include "base/team.h"

namespace tidecp {

// Collective. Runs work that may be given up, and returns whether it was finished. All members give
// it up at their next call of the team, once any has an array that can neither fit nor spill. Each
// call costs one more sum.
bool run_if_room(Team& team, absl::FunctionRef<void(Team&)> work);

// Collective. Runs work until it ends, or until the root's `cancelled` is set, and returns whether
// it was finished. All members leave at the same broadcast, which carries the word at no further
// cost.
bool run_unless(const std::atomic<bool>& cancelled, Team& team,
                absl::FunctionRef<void(Team&)> work);

}  // namespace tidecp

#pragma once

#include <absl/functional/function_ref.h>

#include "base/team.h"

namespace tidecp::study {

// What a team would have sent over a network.
struct Traffic {
  uint64_t bytes = 0;
  uint64_t collectives = 0;  // Exchanges, reductions and broadcasts.
};

// Runs `member` once for each of nodes 0 to size - 1, each on a thread, and waits for all of them.
Traffic run_team(size_t size, absl::FunctionRef<void(Team& team)> member);

}  // namespace tidecp::study

#pragma once

#include <cstddef>
#include <vector>

namespace tidecp::ledger {

// How many of so many nodes may be spared, if any minority's failure is to leave one that is not.
size_t most_spared(size_t nodes);

// How many bytes of the tensor nodes with these rooms still hold once a largest minority has
// failed. Tiles are shared evenly, so each small node either bounds all others or is spared,
// whichever holds more. Up to `already_spared` may be, if that is more than most_spared(). The
// survivors may pass their rooms by a share of `excess`, but only because of the failure.
double room_after_failure(std::vector<double> rooms, size_t already_spared, double excess = 0);

}  // namespace tidecp::ledger

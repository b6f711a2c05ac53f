#pragma once

#include <functional>

#include "base/team.h"

namespace tidecp::cp {

// A small value that is merged over the team inside the messages of an exchange, and so costs no
// hops of its own. Each member's counts once in every result. But members may merge in different
// orders, so sums can differ by rounding, and the team may branch only on whole numbers.
struct Rider {
  Bytes value;  // This member's, and after the last of the team's hops that of all.
  std::function<Bytes(Bytes earlier, Bytes later)> merge;
};

// Collective. Team::exchange_with() over all the links of a hop. The rider may be null.
std::vector<Bytes> take_hop(Team& team, std::span<const size_t> receivers, std::vector<Bytes> parts,
                            std::span<const size_t> senders, Rider* rider);

}  // namespace tidecp::cp

#include "cluster/ledger/rooms.h"

#include "cluster/ledger/work.h"

namespace tidecp::ledger {

size_t most_spared(size_t nodes) { return fewest_heirs(nodes, 0) - 1; }

double room_after_failure(std::vector<double> rooms, size_t already_spared, double excess) {
  std::ranges::sort(rooms);
  const size_t most = std::max(most_spared(rooms.size()), already_spared);
  double best = 0;
  for (size_t spared = 0; spared <= most && spared < rooms.size(); ++spared) {
    const double shares =
        std::min<double>((1 + excess) * fewest_heirs(rooms.size(), spared), rooms.size() - spared);
    best = std::max(best, rooms[spared] * shares);
  }
  return best;
}

}  // namespace tidecp::ledger

#include "engine/balance/homecoming.h"

#include <map>
#include <numeric>

namespace tidecp::engine {

std::vector<std::optional<NodeId>> homes_of(const partition::Placement& placement,
                                            std::span<const ledger::Saved> checkpoints) {
  std::vector<std::optional<NodeId>> homes(placement.size());
  for (size_t tile = 0; tile < homes.size(); ++tile) {
    const Position middle = std::midpoint(placement.range(tile).first, placement.range(tile).last);
    std::map<NodeId, uint64_t> written;
    for (const ledger::Saved& saved : checkpoints) {
      const ledger::Checkpoint& checkpoint = saved.checkpoint;
      const auto then = std::ranges::partition_point(
          checkpoint.tiles, [&](const auto& one) { return one.range.last < middle; });
      if (then != checkpoint.tiles.end() && checkpoint.file_of(*then) != nullptr) {
        written[then->writer] += checkpoint.cells.value_or(0);
      }
    }
    if (written.empty()) continue;
    homes[tile] = std::ranges::max_element(written, {}, [](auto one) { return one.second; })->first;
  }
  return homes;
}

partition::Edits bring_home(const partition::Placement& placement,
                            std::span<const partition::TileLoad> loads,
                            std::span<const std::optional<NodeId>> homes, const Homecoming& aim) {
  std::map<NodeId, uint64_t> stored;
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    stored[placement.owner(tile)] += loads[tile].stored;
  }
  std::map<NodeId, uint64_t> received;
  partition::Edits edits;
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    const std::optional<NodeId> home = homes[tile];
    if (!home || home == placement.owner(tile) ||
        !std::ranges::binary_search(aim.returning, *home)) {
      continue;
    }
    const uint64_t cells = loads[tile].stored;
    uint64_t& so_far = received[*home];
    const bool overfills =
        stored[*home] + so_far + cells / 2.0 > aim.mean_cells * aim.weights.of(*home);
    if (overfills || (so_far > 0 && so_far + cells > aim.move_cells)) continue;
    so_far += cells;
    edits.push_back({placement.range(tile).first, home});
  }
  return edits;
}

}  // namespace tidecp::engine

#include "intake/failover.h"

#include <algorithm>

namespace tidecp::intake {

size_t fewest_heirs(const ledger::State& state) {
  return ledger::fewest_heirs(state.roster.voters().size(), state.spared_members());
}

// Room is kept for an even part of the tensor among the nodes that outlast a largest minority. A
// node that has that much already, because peers are away or have only just come back, keeps no
// more.
void note_failover(const ledger::State& state, MemorySample& sample) {
  const double fewest = fewest_heirs(state);
  const double voters = state.roster.voters().size();
  const double heirs = std::max(voters - state.spared_members(), fewest);
  sample.failover = sample.even_failover = heirs / fewest;
  sample.least_room_bytes = state.work.sizing.least_room_bytes;
  sample.its_share_bytes = state.work.sizing.its_share_bytes;
  if (state.latest() == nullptr) return;
  const double cells = state.latest()->figures.nonzeros;
  sample.expected_bytes = state.work.sizing.tensor_bytes / heirs;
  sample.expected_cells = cells / heirs;
  if (sample.cells == 0) return;
  sample.failover = std::clamp(cells / fewest / sample.cells, 1.0, sample.even_failover);
}

}  // namespace tidecp::intake

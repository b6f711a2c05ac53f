#include "cluster/ledger/overload.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

std::optional<uint64_t> Overload::queue_entries(const State& state) const {
  const bool holds = last.attempt == state.work.attempt && last.version == state.next_version();
  return holds ? std::optional(last.queue_entries) : std::nullopt;
}

}  // namespace tidecp::ledger

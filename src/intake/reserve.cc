#include "intake/reserve.h"

#include "intake/policy.h"

namespace tidecp::intake {

bool Reserve::take(const ledger::State& state, const Batch& batch) {
  const std::optional<uint64_t> end = state.window_end();
  if (!end) return false;
  const ledger::Figures& figures = state.latest()->figures;
  taken_.erase(taken_.begin(), taken_.lower_bound(figures.window_start->low));

  if (const auto bin = taken_.find(batch.time); bin != taken_.end()) {
    const uint64_t parts = state.retained_bins * std::max<size_t>(state.workers->size(), 1);
    if (bin->second >= kPolicy.reserve_share * figures.nonzeros / parts) return false;
  } else if (batch.time < *end || taken_.size() > state.retained_bins) {
    return false;
  }
  taken_[batch.time] += batch.stub.entries;
  return true;
}

}  // namespace tidecp::intake

#include "engine/scheduler/plan.h"

namespace tidecp::engine {

uint64_t entries_that_close_gate(const cp::Summary& summary) {
  const double share = cp::allowance(summary) / (cp::kLeadPerTurnover * summary.energy);
  return share > 0 ? static_cast<uint64_t>(std::min(share, 1.0) * summary.nonzeros) : 0;
}

bool Plan::will_close_gate() const {
  const ledger::Catalog& catalog = state().catalog;
  return gate_closed() || catalog.entries(share.through, catalog.last()) >
                              entries_that_close_gate(share.model.summary);
}

}  // namespace tidecp::engine

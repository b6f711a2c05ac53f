#include "cluster/ledger/backlog.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

Flaw Backlog::flaw(const State& state) const {
  const bool is_published = state.published_through() == state.catalog.last();
  return is_published && pending_entries != 0 ? "entries wait only in unpublished stripes" : "";
}

}  // namespace tidecp::ledger

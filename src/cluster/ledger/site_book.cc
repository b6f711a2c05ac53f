#include "cluster/ledger/site_book.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

flows::Sites::Reserve SiteBook::reserve(const State& state) {
  using enum flows::Sites::Reserve;
  return state.roster.protocol() >= kLevel7 ? kKept : kNone;
}

}  // namespace tidecp::ledger

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

void NetworkBook::apply(const Entry& entry, const ReplaceNetworks& replace) {
  if (!replace.table || entry.state.objects.contains(replace.table->extent.object))
    table = replace.table;
}

}  // namespace tidecp::ledger

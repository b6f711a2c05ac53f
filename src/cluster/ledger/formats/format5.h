#pragma once

// From the records and books of format 5 to today's.

#include "cluster/ledger/formats/format5_structs.h"
#include "cluster/ledger/state.h"

namespace tidecp::ledger {

Record from_format5(const format5::Record& old);
State from_format5(const format5::Snapshot& old);

}  // namespace tidecp::ledger

#pragma once

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

// These read what follows the format's number in a record or a snapshot of format 2 or 3. Pins are
// dropped, since no version's rows outlive the stop that an upgrade from those takes. They throw
// kCorrupt.
Record upgrade_record(uint32_t format, BytesView bytes);
State upgrade_snapshot(uint32_t format, BytesView bytes);

}  // namespace tidecp::ledger

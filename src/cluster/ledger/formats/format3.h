#pragma once

#include "cluster/ledger/formats/format5_structs.h"

namespace tidecp::ledger::format5 {

// These read what follows the format's number in a record or a snapshot of format 2 or 3. Pins are
// dropped, since no version's rows outlive the stop that an upgrade from those takes. They throw
// kCorrupt.
Record read_earlier_record(uint32_t format, BytesView bytes);
Snapshot read_earlier_snapshot(uint32_t format, BytesView bytes);

}  // namespace tidecp::ledger::format5

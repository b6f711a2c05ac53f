#pragma once

#include "base/types.h"

namespace tidecp::ledger {

// These take the bytes of format 2, in which a checkpoint was always whole, and give those of the
// same value in the current format. They throw kCorrupt.
Bytes upgrade_record(BytesView bytes);
Bytes upgrade_snapshot(BytesView bytes);

}  // namespace tidecp::ledger

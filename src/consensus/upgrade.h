#pragma once

#include "consensus/log.h"

namespace tidecp::consensus {

// These decode the frames of a control file of format 1, which had no cluster id, incarnations or
// commit index. They throw kCorrupt.
Snapshot upgrade_snapshot(BytesView bytes);
Update upgrade_update(BytesView bytes);

}  // namespace tidecp::consensus

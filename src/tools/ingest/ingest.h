#pragma once

#include "tools/ingest/destination.h"
#include "tools/ingest/watcher.h"

namespace tidecp::ingest {

// Sends the logs that `watcher` finds, and returns when all are done or soon after `stop`. A file
// that fails is reported and counted, and the others go on.
Totals ingest(const Plan& plan, Watcher& watcher, Destination& destination, Report& report,
              const std::atomic<bool>& stop);

}  // namespace tidecp::ingest

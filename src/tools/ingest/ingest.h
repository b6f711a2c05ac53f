#pragma once

// Each subfolder builds on those above it:
//
//   read    The text of a file or a pipe, and its records
//   send    The cluster's cursors, and the batches that move them
//   watch   The files under the paths, through rotation
//   series  Which file goes on from which, and the connections that they hand on
//   logs    Which of a file's records the cluster has, and which are to be sent

#include "tools/ingest/send/destination.h"
#include "tools/ingest/watch/watcher.h"

namespace tidecp::ingest {

// Sends the logs that `watcher` finds, and returns when all are done or soon after `stop`. A file
// that fails is reported and counted, and the others go on.
Totals ingest(const Plan& plan, Watcher& watcher, Destination& destination, Report& report,
              const std::atomic<bool>& stop);

}  // namespace tidecp::ingest

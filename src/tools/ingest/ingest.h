#pragma once

#include <atomic>

#include "tools/ingest/report.h"
#include "tools/ingest/upload.h"

namespace tidecp::ingest {

struct Plan {
  std::vector<std::string> paths;
  Options options;
  Upload::Settings upload;

  // To follow is to look again at each `poll`, for new rows and new files. A followed file is taken
  // for complete once it has been left alone for `settle`, and is opened again if it changes.
  bool follow = false;
  Duration poll = 1s;
  Duration settle = 60s;

  // A writer may go on with a file that was rotated out of the paths. That file is followed until
  // it has been quiet for this long.
  Duration watch_rotated = 10min;
};

class Watcher;

// Sends the logs that `watcher` finds, and returns when all are done or soon after `stop`. A file
// that fails is reported and counted, and the others go on.
Totals ingest(const Plan& plan, Watcher& watcher, Destination& destination, Report& report,
              const std::atomic<bool>& stop);

}  // namespace tidecp::ingest

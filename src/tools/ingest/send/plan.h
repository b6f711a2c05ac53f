#pragma once

#include "flows/batch.h"
#include "tools/ingest/read/pipe.h"
#include "tools/parsers/format.h"

namespace tidecp::ingest {

// What a run is to do.
struct Plan {
  std::vector<std::string> paths;
  parsers::Options options;
  std::string flags;  // Those that `options` was made from, as text that is equal if they are.

  std::string sensor = "log";              // Begins the producers' names.
  std::vector<std::string> other_sensors;  // A log that has begun under one of these goes on there.
  std::string site;

  // Logs with different paths are different logs, so equal exports all count. It is off because a
  // copied or renamed log then counts again: turn it on for files that keep their names. See
  // journal/cursor.md.
  bool by_name = false;

  size_t jobs = 1024;  // Logs in flight at once, whether they are files or joined in one.
  size_t batch_entries = 1 << 17;

  // The cluster admits batches once for each version, however large they are. So a batch grows
  // while the one before it is in flight, up to its share of this many entries.
  size_t growth_entries = flows::kMaxBatchEntries;

  // To follow is to look again at each `poll`, for new rows and new files. A followed file is taken
  // for complete once it has been left alone for `settle`, and is opened again if it changes.
  bool follow = false;
  Duration poll = 1s;
  Duration settle = 60s;

  // A writer may go on with a file that was rotated out of the paths. That file is followed until
  // it has been quiet for this long.
  Duration watch_rotated = 10min;

  Pipe::Limits pipes;

  // What a refused log's writer puts into a pipe is dropped for this long. Then the run ends.
  Duration refused_pipe = 5s;
};

}  // namespace tidecp::ingest

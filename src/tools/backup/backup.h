#pragma once

#include "tools/backup/folder.h"
#include "tools/backup/link.h"

namespace tidecp::backup {

struct BackupReport {
  Manifest manifest;
  uint64_t bytes = 0;
  uint64_t copied_bytes = 0;   // The folder had the rest already,
  uint64_t checked_bytes = 0;  // and these of it were read.
};

// A run reads the files that have changed since the last. A disk may also rot without a trace, so
// the runs take turns to read all the others.
struct CheckPolicy {
  Duration cycle = 30 * 24h;
  uint64_t least_bytes = uint64_t{1} << 30;  // In each run.
};

// Brings the folder up to date with every batch that was acknowledged before the call. Until that
// is done, the folder's earlier backup stays whole. Throws kConflict if that is of another cluster,
// unless this one was promoted in its place or `takes_over` the folder.
BackupReport back_up(Link& link, Folder& folder, bool takes_over = false,
                     const CheckPolicy& policy = {});

}  // namespace tidecp::backup

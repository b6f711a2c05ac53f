#pragma once

#include "tools/backup/folder.h"
#include "tools/backup/link.h"

namespace tidecp::backup {

struct BackupReport {
  Manifest manifest;
  uint64_t bytes = 0;
  uint64_t copied_bytes = 0;  // The folder had the rest already.
};

// Brings the folder up to date with every batch that was acknowledged before the call. Until that
// is done, the folder's earlier backup stays whole. Throws kConflict if that is of another cluster,
// unless this one was promoted in its place or `takes_over` the folder.
BackupReport back_up(Link& link, Folder& folder, bool takes_over = false);

}  // namespace tidecp::backup

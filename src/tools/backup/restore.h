#pragma once

#include "tools/backup/folder.h"
#include "tools/backup/link.h"

namespace tidecp::backup {

struct RestoreReport {
  Manifest manifest;
  Version version = 0;  // The cluster's latest, or 0 if the backup has no batch.
  uint64_t suspended_tokens = 0;
};

// Returns once the cluster has published the backup's batches. It reads the whole backup before it
// sends any, and throws kCorrupt if that is not whole. Throws kConflict if the cluster is not
// empty. `conclude` is its last step: until that has returned, the restore can be run again.
RestoreReport restore(
    Link& link, const Folder& folder,
    absl::FunctionRef<void(const RestoreReport&)> conclude = [](auto&) {});

}  // namespace tidecp::backup

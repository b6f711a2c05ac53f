#pragma once

// Which cluster a folder of backups belongs to. See journal/lineage.md.

#include "tools/backup/folder.h"
#include "tools/backup/link.h"

namespace tidecp::backup {

struct Claim {
  bool may_write = true;       // If not, the backup is another cluster's, and has all of this one.
  std::optional<Owner> owner;  // From now on. A cluster below protocol level 7 leaves it unset.
};

// For a backup that has just begun. Throws kConflict if it may not replace the folder's earlier one
// and differs from it, unless the cluster `takes_over`.
Claim claim(Link& link, const Folder& folder, const Manifest& next, bool takes_over);

}  // namespace tidecp::backup

#pragma once

// Which cluster a folder of backups belongs to. See journal/lineage.md.

#include "tools/backup/folder.h"
#include "tools/backup/link.h"

namespace tidecp::backup {

// For a backup that has just begun. Returns the folder's owner from now on. Throws kConflict if
// it may not replace the folder's earlier backup. With `takes_over`, any cluster may that is no
// trial.
Owner claim(Link& link, const Folder& folder, const Manifest& next, bool takes_over);

}  // namespace tidecp::backup

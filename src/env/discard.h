#pragma once

#include "env/env.h"

namespace tidecp {

// Removes a file that is no longer needed, and returns whether it is gone. A failure is only
// logged, so that one bad file cannot keep all the others on the disk.
bool discard(Disk& disk, const std::string& name);

}  // namespace tidecp

#pragma once

#include "env/env.h"
#include "intake/headroom.h"

namespace tidecp::node {

// Keeps what a node has learnt of its need for memory in its folder, for its next start. A file
// that is missing, damaged or cannot be written only means that the node measures afresh.
std::optional<intake::Headroom::Lessons> read_lessons(Disk& disk);
bool write_lessons(Disk& disk, const intake::Headroom::Lessons& lessons);

}  // namespace tidecp::node

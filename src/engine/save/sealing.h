#pragma once

#include "engine/attempt/share.h"
#include "engine/attempt/site.h"

namespace tidecp::engine {

// Keeps a new file, and its object, from being removed before the catalog names them.
struct FileHold {
  std::shared_ptr<const sealed::Reader> local;
  std::shared_ptr<File> coded;
};

// Collective. Each member writes its cells of the checkpoint's times into a file. The files are
// coded as one object, read back and checked against the cells, and listed in the root's
// checkpoint. Returns nothing, on every member, if some member could not do that.
std::optional<FileHold> write_files(const Attempt& attempt, Team& team, const Share& share,
                                    ledger::Checkpoint& checkpoint);

}  // namespace tidecp::engine

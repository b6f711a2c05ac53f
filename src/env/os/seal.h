#pragma once

// How a node's folder is told from a copy of it. The seal is an empty file, and a second one that
// is named after the first one's inode and time of birth, which no copy keeps. These calls throw
// kFull or kIo.

#include <filesystem>

namespace tidecp::os {

// Whether the folder has the record of a seal other than its own.
bool has_broken_seal(const std::filesystem::path& folder);

// Replaces the seal, so that a backup brings a foreign record with it however it is put back.
void renew_seal(const std::filesystem::path& folder);

// Throws kConflict if the folder is a copy with another copy inside. `cp -a` leaves that when its
// target exists, and the inner one is then the newer.
void refuse_nested_copies(const std::filesystem::path& folder);

}  // namespace tidecp::os

#pragma once

#include <cstdint>
#include <filesystem>

namespace tidecp::os {

// The machine's memory, or the tightest limit on this process's control group (version 2) and on
// those above it. `root` is for tests.
uint64_t memory_limit_bytes(const std::filesystem::path& root = "/");

// Lifts the soft limit on open files, usually 1,024, to the hard one. A node of 1,000 may hold
// 6,000 sockets, and each of a client's connections takes four descriptors.
void raise_file_limit();

}  // namespace tidecp::os

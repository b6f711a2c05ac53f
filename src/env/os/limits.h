#pragma once

#include <cstdint>
#include <filesystem>

namespace tidecp::os {

// The machine's memory, or the tightest limit on this process's control group and on
// those above it. Past `memory.high` the kernel would stall it, so that counts too. `root` is for
// tests.
uint64_t memory_limit_bytes(const std::filesystem::path& root = "/");

// The cores that this process may run on, or the tightest quota of those groups, rounded up.
int usable_cores(const std::filesystem::path& root = "/");

// Lifts the soft limit on open files, usually 1,024, to the hard one. A node of 1,000 may hold
// 6,000 sockets, and each of a client's connections takes four descriptors.
void raise_file_limit();

}  // namespace tidecp::os

#pragma once

#include <cstdint>
#include <filesystem>

namespace tidecp::os {

// The machine's memory, or the tightest limit on this process's control group (version 2) and on
// those above it. `root` is for tests.
uint64_t memory_limit_bytes(const std::filesystem::path& root = "/");

}  // namespace tidecp::os

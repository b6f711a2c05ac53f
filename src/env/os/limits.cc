#include "env/os/limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace tidecp::os {
namespace {

// The limit of the process's group in one hierarchy, or of a group above it. The controllers of the
// second version of control groups have no name.
uint64_t group_limit(const std::filesystem::path& root, const std::string& controller,
                     std::string_view limit_file) {
  const std::string marker = ":" + controller + ":";
  std::filesystem::path group = "/";
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const size_t at = line.find(marker);
    if (at != std::string::npos && at == line.find(':')) group = line.substr(at + marker.size());
  }
  for (uint64_t bytes = UINT64_MAX;; group = group.parent_path()) {
    std::ifstream file(root / "sys/fs/cgroup" / controller / group.relative_path() / limit_file);
    if (uint64_t limit = 0; file >> limit) bytes = std::min(bytes, limit);
    if (!group.has_relative_path()) return bytes;
  }
}

}  // namespace

uint64_t memory_limit_bytes(const std::filesystem::path& root) {
  const uint64_t machine = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGE_SIZE);
  return std::min({machine, group_limit(root, "", "memory.max"),
                   group_limit(root, "memory", "memory.limit_in_bytes")});
}

void raise_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tidecp::os

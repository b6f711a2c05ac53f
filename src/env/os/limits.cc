#include "env/os/limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace tidecp::os {

uint64_t memory_limit_bytes(const std::filesystem::path& root) {
  std::filesystem::path group = "/";
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with("0::")) group = line.substr(3);
  }
  uint64_t bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGE_SIZE);
  for (;; group = group.parent_path()) {
    std::ifstream file(root / "sys/fs/cgroup" / group.relative_path() / "memory.max");
    if (uint64_t limit = 0; file >> limit) bytes = std::min(bytes, limit);
    if (!group.has_relative_path()) return bytes;
  }
}

void raise_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tidecp::os

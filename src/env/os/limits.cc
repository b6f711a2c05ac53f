#include "env/os/limits.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;

// The folders of the process's group in one hierarchy, and of the groups above it. The controllers
// of the second version of control groups have no name.
std::vector<fs::path> groups_of(const fs::path& root, const std::string& controller) {
  fs::path group = "/";
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(groups, id, ':') &&
                                          std::getline(groups, controllers, ':') &&
                                          std::getline(groups, path);) {
    if (("," + controllers + ",").find("," + controller + ",") != std::string::npos) group = path;
  }
  for (std::vector<fs::path> folders;; group = group.parent_path()) {
    folders.push_back(root / "sys/fs/cgroup" / controller / group.relative_path());
    if (!group.has_relative_path()) return folders;
  }
}

// A quota may be "max" or -1, which both mean none.
int64_t cores_in(std::istream& quota_text, std::istream& period_text) {
  int64_t quota = 0;
  int64_t period = 0;
  quota_text >> quota;
  period_text >> period;
  return quota > 0 && period > 0 ? (quota - 1) / period + 1 : INT64_MAX;
}

}  // namespace

uint64_t memory_limit_bytes(const fs::path& root) {
  uint64_t bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGE_SIZE);
  for (const auto& [controller, name] :
       {std::pair("", "memory.max"), {"", "memory.high"}, {"memory", "memory.limit_in_bytes"}}) {
    for (const fs::path& group : groups_of(root, controller)) {
      if (uint64_t limit = 0; std::ifstream(group / name) >> limit) bytes = std::min(bytes, limit);
    }
  }
  return bytes;
}

int usable_cores(const fs::path& root) {
  cpu_set_t allowed;
  int64_t cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
  for (const fs::path& group : groups_of(root, "")) {
    std::ifstream both(group / "cpu.max");
    cores = std::min(cores, cores_in(both, both));
  }
  for (const fs::path& group : groups_of(root, "cpu")) {
    std::ifstream quota(group / "cpu.cfs_quota_us");
    std::ifstream period(group / "cpu.cfs_period_us");
    cores = std::min(cores, cores_in(quota, period));
  }
  return static_cast<int>(cores);
}

void raise_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tidecp::os

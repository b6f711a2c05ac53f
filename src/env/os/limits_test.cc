#include "env/os/limits.h"

#include <gtest/gtest.h>

#include "env/os/durable.h"
#include "env/os/scratch_folder.h"

namespace tidecp::os {
namespace {

TEST(MemoryLimit, IsTheTightestOfTheGroupsAboveTheProcess) {
  const ScratchFolder root;
  const auto write = [&](std::string_view name, std::string_view text) {
    make_folder((root / name).parent_path());
    write_new_file(root / name, text);
  };
  EXPECT_GT(memory_limit_bytes(root / ""), 9000);
  write("sys/fs/cgroup/memory.max", "9000\n");
  EXPECT_EQ(memory_limit_bytes(root / ""), 9000);

  write("proc/self/cgroup", "1:cpu:/other\n0::/system.slice/tidecp.service\n");
  write("sys/fs/cgroup/other/memory.max", "1000\n");
  write("sys/fs/cgroup/system.slice/memory.max", "7000\n");
  write("sys/fs/cgroup/system.slice/tidecp.service/memory.max", "max\n");
  EXPECT_EQ(memory_limit_bytes(root / ""), 7000);
}

TEST(MemoryLimit, IsAlsoReadFromTheFirstVersionOfControlGroups) {
  const ScratchFolder root;
  make_folder(root / "proc/self");
  make_folder(root / "sys/fs/cgroup/memory/docker/one");
  write_new_file(root / "proc/self/cgroup", "4:memory:/docker/one\n1:cpu:/other\n0::/\n");
  write_new_file(root / "sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  write_new_file(root / "sys/fs/cgroup/memory/docker/one/memory.limit_in_bytes", "5000\n");
  EXPECT_EQ(memory_limit_bytes(root / ""), 5000);
}

}  // namespace
}  // namespace tidecp::os

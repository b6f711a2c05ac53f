#include "env/os/limits.h"

#include <gtest/gtest.h>

#include "env/os/durable.h"
#include "env/os/scratch_folder.h"

namespace tidecp::os {
namespace {

class ControlGroups : public testing::Test {
 protected:
  void write(std::string_view name, std::string_view text) {
    make_folder((root_ / name).parent_path());
    write_new_file(root_ / name, text);
  }

  uint64_t memory() const { return memory_limit_bytes(root_ / ""); }
  int cores() const { return usable_cores(root_ / ""); }

  const ScratchFolder root_;
};

TEST_F(ControlGroups, MemoryIsTheTightestOfTheGroupsAboveTheProcess) {
  EXPECT_GT(memory(), 9000);
  write("sys/fs/cgroup/memory.max", "9000\n");
  EXPECT_EQ(memory(), 9000);

  write("proc/self/cgroup", "1:cpu:/other\n0::/system.slice/tidecp.service\n");
  write("sys/fs/cgroup/other/memory.max", "1000\n");
  write("sys/fs/cgroup/system.slice/memory.max", "7000\n");
  write("sys/fs/cgroup/system.slice/memory.high", "max\n");
  write("sys/fs/cgroup/system.slice/tidecp.service/memory.max", "max\n");
  EXPECT_EQ(memory(), 7000);
  write("sys/fs/cgroup/system.slice/tidecp.service/memory.high", "6000\n");
  EXPECT_EQ(memory(), 6000);
}

TEST_F(ControlGroups, CoresAreTheTightestQuotaRoundedUp) {
  const int all = cores();
  write("proc/self/cgroup", "0::/pods/a:b/one\n");
  write("sys/fs/cgroup/pods/a:b/one/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/cpu.max", "900000000 100000\n");
  EXPECT_EQ(cores(), all);
  write("sys/fs/cgroup/pods/cpu.max", "150000 100000\n");
  EXPECT_EQ(cores(), std::min(all, 2));
  write("sys/fs/cgroup/pods/a:b/cpu.max", "10000 50000\n");
  EXPECT_EQ(cores(), 1);
}

TEST_F(ControlGroups, TheFirstVersionIsReadToo) {
  const int all = cores();
  write("proc/self/cgroup", "4:memory:/docker/one\n2:cpu,cpuacct:/docker/two\n1:cpuset:/x\n0::/\n");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  write("sys/fs/cgroup/memory/docker/one/memory.limit_in_bytes", "5000\n");
  EXPECT_EQ(memory(), 5000);
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(cores(), all);
  write("sys/fs/cgroup/cpu/docker/two/cpu.cfs_quota_us", "100000\n");
  write("sys/fs/cgroup/cpu/docker/two/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(cores(), 1);
}

}  // namespace
}  // namespace tidecp::os

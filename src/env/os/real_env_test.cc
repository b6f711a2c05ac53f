#include "env/os/real_env.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/bytes.h"
#include "env/os/descriptor.h"
#include "env/os/scratch_folder.h"

namespace tidecp::os {
namespace {

std::optional<Code> failure_of(absl::FunctionRef<void()> body) {
  try {
    body();
    return std::nullopt;
  } catch (const Error& error) {
    return error.code();
  }
}

class RealEnvTest : public testing::Test {
 protected:
  const ScratchFolder scratch_;
  const Options options_{.dir = scratch_ / "deep/node", .disk_quota_bytes = 100};
  std::optional<RealEnv> env_{options_};
};

TEST_F(RealEnvTest, ASealOutlivesARestartButNotACopy) {
  EXPECT_FALSE(env_->disk().is_copy());
  env_->disk().seal();
  env_.emplace(options_);
  EXPECT_FALSE(env_->disk().is_copy());

  std::filesystem::copy(options_.dir, scratch_ / "copy");
  env_.emplace(Options{.dir = scratch_ / "copy"});
  EXPECT_TRUE(env_->disk().is_copy());
  env_->disk().seal();
  EXPECT_FALSE(env_->disk().is_copy());
}

TEST_F(RealEnvTest, AWitnessBelongsToOneFolderAndOneBoot) {
  const Options options{.dir = scratch_ / "one", .witness_dir = scratch_ / "witnesses"};
  EXPECT_EQ(env_.emplace(options).witness().read(), std::nullopt);
  env_->witness().write("a longer one");
  env_->witness().write("short");
  EXPECT_EQ(env_.emplace(options).witness().read(), "short");

  const std::filesystem::path file = *std::filesystem::directory_iterator(options.witness_dir);
  env_.emplace(Options{.dir = scratch_ / "two", .witness_dir = options.witness_dir});
  EXPECT_EQ(env_->witness().read(), std::nullopt);

  std::fstream(file) << "the id of another boot";
  EXPECT_EQ(env_.emplace(options).witness().read(), std::nullopt);
}

TEST_F(RealEnvTest, TheWitnessOfAnEarlyReleaseIsTakenOver) {
  const Options options{.dir = scratch_ / "one", .witness_dir = scratch_ / "witnesses"};
  env_.emplace(options).witness().write("old");
  const std::filesystem::path own = *std::filesystem::directory_iterator(options.witness_dir);
  const std::filesystem::path former =
      options.witness_dir /
      fmt::format("one-{:016x}", checksum(std::filesystem::canonical(options.dir).native()));
  std::filesystem::rename(own, former);

  EXPECT_EQ(env_.emplace(options).witness().read(), "old");
  env_->witness().write("newer");
  EXPECT_FALSE(std::filesystem::exists(former));
  EXPECT_EQ(env_.emplace(options).witness().read(), "newer");
}

// The folders take turns at one path, as they seem to in containers.
TEST_F(RealEnvTest, NodesAtOnePathShareNoWitness) {
  Options options{.dir = scratch_ / "data", .witness_dir = scratch_ / "witnesses"};
  env_.emplace(options).witness().write("of node 0");
  std::filesystem::rename(options.dir, scratch_ / "aside");
  EXPECT_EQ(failure_of([&] { RealEnv(options).witness().read(); }), Code::kConflict);
  options.self = 1;
  RealEnv(options).witness().write("of node 1");
  EXPECT_EQ(env_->witness().read(), "of node 0");
}

TEST_F(RealEnvTest, TasksTakeTurnsOnTheLockAndMissNoSignal) {
  constexpr int kTasks = 16;
  constexpr int kTurns = 200 * kTasks;
  int turn = 0;
  const auto moved = env_->make_signal();
  for (int task = 0; task < kTasks; ++task) {
    env_->spawn([&, task] {
      for (int mine = task; mine < kTurns; mine += kTasks) {
        moved->wait_until(kNever, [&] { return turn == mine; });
        env_->unlocked([&] { env_->locked([&] { ++turn; }); });
        moved->notify();
      }
    });
  }
  env_->locked([&] { moved->wait_until(env_->now() + 20s, [&] { return turn == kTurns; }); });
  env_->stop();
  EXPECT_EQ(turn, kTurns);
}

TEST_F(RealEnvTest, AWaitEndsAtItsDeadlineOrWhenTheNodeStops) {
  const Time deadline = env_->now() + 5ms;
  EXPECT_FALSE(locked(*env_, [&] { return env_->make_signal()->wait(deadline); }));
  EXPECT_GE(env_->now(), deadline);
  env_->spawn([&] {
    env_->sleep(1h);
    ADD_FAILURE();
  });
  env_->stop();
}

TEST_F(RealEnvTest, ABackgroundTaskDoesNotPassOnItsPriority) {
  const auto niceness = [] { return getpriority(PRIO_PROCESS, gettid()); };
  std::vector<int> seen;
  const auto done = env_->make_signal();
  const auto child = [&] {
    seen.push_back(niceness());
    done->notify();
  };
  env_->spawn(
      [&] {
        seen.push_back(niceness());
        env_->spawn(child);
      },
      Priority::kBackground);
  env_->locked([&] { done->wait_until(kNever, [&] { return seen.size() == 2; }); });
  EXPECT_GT(seen[0], niceness());
  EXPECT_EQ(seen[1], niceness());
}

TEST_F(RealEnvTest, FilesOutliveTheNode) {
  {
    Disk& disk = env_->disk();
    const auto file = disk.open("draft");
    file->reserve(50);
    file->write(2, "hello");
    file->truncate(6);
    file->sync();
    disk.open("junk");
    disk.remove("junk");
    disk.remove("never");
    disk.rename("draft", "final");
    disk.sync_names();
    EXPECT_EQ(failure_of([&] { disk.rename("draft", "final"); }), Code::kIo);
  }
  env_.emplace(options_);
  EXPECT_EQ(env_->disk().list(), std::vector<std::string>{"final"});
  EXPECT_EQ(env_->disk().open("final")->read(2, SIZE_MAX), "hell");
  EXPECT_EQ(env_->disk().open("final")->read(9, 1), "");
  EXPECT_EQ(env_->disk().free_bytes(), 94);
}

// An open waits for as long as another descriptor has a lease on the file.
TEST_F(RealEnvTest, ACallThatHangsIsTimedThoughItIsNoRead) {
  env_->disk().open("leased");
  const Descriptor leased(::open((options_.dir / "leased").c_str(), O_RDONLY), "leased");
  ASSERT_NE(std::signal(SIGIO, SIG_IGN), SIG_ERR);
  ASSERT_EQ(fcntl(leased.get(), F_SETLEASE, F_RDLCK), 0);
  std::jthread opener([&] { env_->disk().open("leased"); });
  const Time deadline = env_->now() + 20s;
  while (env_->disk().waiting_for() < 50ms && env_->now() < deadline) std::this_thread::yield();
  EXPECT_GE(env_->disk().waiting_for(), 50ms);
  ASSERT_EQ(fcntl(leased.get(), F_SETLEASE, F_UNLCK), 0);
  opener.join();
  EXPECT_EQ(env_->disk().waiting_for(), 0s);
}

TEST_F(RealEnvTest, ACachedFileIsNeverCreatedAndOutlivesItsName) {
  Disk& disk = env_->disk();
  EXPECT_EQ(disk.open_cached("cells"), nullptr);
  disk.open("cells")->write(0, "hello");
  const auto file = disk.open_cached("cells");
  disk.remove("cells");
  EXPECT_EQ(disk.open_cached("cells"), nullptr);
  EXPECT_EQ(file->read(3, 100), "lo");
  EXPECT_EQ(file->read(1, ~size_t{0}), "ello");
  EXPECT_EQ(file->read(9, 1), "");
}

TEST_F(RealEnvTest, TheQuotaCountsReservedRoomAndGetsItBack) {
  Disk& disk = env_->disk();
  disk.open("a")->reserve(60);
  EXPECT_EQ(failure_of([&] { disk.open("b")->write(0, Bytes(50, 'x')); }), Code::kFull);
  disk.open("b")->write(0, Bytes(40, 'x'));
  disk.open("a")->write(0, Bytes(60, 'x'));
  disk.rename("b", "a");
  EXPECT_EQ(disk.free_bytes(), 60);
  disk.remove("a");
  EXPECT_EQ(disk.free_bytes(), 100);
}

TEST_F(RealEnvTest, TheQuotaGetsBackWhatAnOperatorDeletesOrEmpties) {
  for (const char* name : {"deleted", "emptied", "kept"}) {
    env_->disk().open(name)->write(0, Bytes(30, 'x'));
  }
  std::filesystem::remove(options_.dir / "deleted");
  std::filesystem::resize_file(options_.dir / "emptied", 0);
  EXPECT_EQ(env_->disk().free_bytes(), 70);
}

TEST_F(RealEnvTest, AVitalFileCountsAgainstTheQuotaAndMayPassIt) {
  Disk& disk = env_->disk();
  disk.open_vital("vital")->write(0, Bytes(150, 'x'));
  EXPECT_EQ(failure_of([&] { disk.open("other")->write(0, "x"); }), Code::kFull);
}

TEST_F(RealEnvTest, TwoNodesShareNeitherAFolderNorAPort) {
  EXPECT_EQ(failure_of([&] { const RealEnv second(options_); }), Code::kConflict);
  const Options same_port{.listen = env_->address(), .dir = scratch_ / "other"};
  EXPECT_EQ(failure_of([&] { const RealEnv second(same_port); }), Code::kIo);
}

TEST_F(RealEnvTest, MemoryFollowsWhatIsTouched) {
  const uint64_t before = env_->memory_bytes();
  const Bytes ballast(64 << 20, static_cast<char>(env_->random() | 1));
  EXPECT_GE(env_->memory_bytes(), before + ballast.size() / 2);
  EXPECT_EQ(ballast.find('\0'), Bytes::npos);
}

}  // namespace
}  // namespace tidecp::os

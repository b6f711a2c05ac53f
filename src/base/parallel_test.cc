#include "base/parallel.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <array>
#include <bit>
#include <latch>
#include <thread>

#include "base/parallel_teams.h"
#include "base/urgent_work.h"

namespace tidecp {
namespace {

// The scheduling classes of a loop's own thread and of its helper.
std::array<int, 2> classes(bool background, decltype(&parallel_for) loop = parallel_for) {
  std::array<int, 2> seen{};
  std::jthread([&] {
    if (background) enter_background();
    std::latch both(2);
    loop(2, [&](size_t /*item*/, int slot) {
      seen.at(slot) = sched_getscheduler(0);
      both.arrive_and_wait();
    });
  }).join();
  return seen;
}

TEST(Parallel, OnlyTheHelpersOfAnUnhurriedBackgroundLoopAreIdle) {
  set_thread_count(2);
  const int usual = sched_getscheduler(0);
  hurry_background(false);
  EXPECT_EQ(classes(true), (std::array{usual, SCHED_IDLE}));
  EXPECT_EQ(classes(false), (std::array{usual, usual}));
  EXPECT_EQ(classes(true, parallel_for_locking), (std::array{usual, usual}));
  hurry_background(true);
  EXPECT_EQ(classes(true), (std::array{usual, usual}));
  set_thread_count(1);
}

TEST(Parallel, AnUrgentLoopGetsAHelperWhileAnotherLoopHasAllOfItsKind) {
  set_thread_count(2);
  for (const bool background : {false, true}) {
    std::latch occupied(2);
    std::latch released(1);
    const std::jthread other([&] {
      if (background) enter_background();
      parallel_for(2, [&](size_t, int) {
        occupied.count_down();
        released.wait();
      });
    });
    occupied.wait();
    const auto urgently = [](size_t items, absl::FunctionRef<void(size_t, int)> body) {
      const UrgentWork urgent;
      parallel_for(items, body);
    };
    EXPECT_NE(classes(background, urgently)[1], SCHED_IDLE);
    released.count_down();
  }
  set_thread_count(1);
}

TEST(Parallel, TeamsDivideTheThreads) {
  set_thread_count(7);
  std::array<std::atomic<int>, 3> sums{};
  parallel_teams(sums.size(), [&](size_t team, int /*slot*/) {
    EXPECT_EQ(threads_at_hand(), 2);
    parallel_for(100, [&](size_t item, int slot) {
      EXPECT_LT(slot, 2);
      EXPECT_EQ(threads_at_hand(), 1);
      sums[team] += item;
    });
    EXPECT_EQ(threads_at_hand(), 2);
  });
  for (const std::atomic<int>& sum : sums) EXPECT_EQ(sum, 4950);
  EXPECT_EQ(threads_at_hand(), 7);
  set_thread_count(1);
}

TEST(Parallel, AFailureInATeamReachesTheCaller) {
  set_thread_count(4);
  const auto team = [](size_t /*team*/, int /*slot*/) {
    parallel_for(10, [](size_t /*item*/, int /*slot*/) { throw std::runtime_error("no"); });
  };
  EXPECT_THROW(parallel_teams(2, team), std::runtime_error);
  set_thread_count(1);
}

TEST(Parallel, AHelperIsFreeToMoveOnceItIsAwake) {
  set_thread_count(2);
  cpu_set_t all{};
  sched_getaffinity(0, sizeof all, &all);
  for (int turn = 0; turn < 20; ++turn) {
    std::latch both(2);
    parallel_for(2, [&](size_t /*item*/, int /*slot*/) {
      cpu_set_t own{};
      sched_getaffinity(0, sizeof own, &own);
      EXPECT_TRUE(CPU_EQUAL(&own, &all));
      both.arrive_and_wait();
    });
  }
  set_thread_count(1);
}

int threads_of_a_long_loop(int threads) {
  set_thread_count(threads);
  std::atomic<unsigned> slots = 0;
  parallel_for(20'000, [&](size_t /*item*/, int slot) {
    slots |= 1U << slot;
    if (std::popcount(slots.load()) < threads)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
  });
  return std::popcount(slots.load());
}

// It needs a new process, since a pool keeps its first size.
TEST(Parallel, ALongLoopGetsEveryThread) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::_Exit(threads_of_a_long_loop(8)), testing::ExitedWithCode(8), "");
}

TEST(Parallel, AFailureEndsTheLoop) {
  set_thread_count(2);
  std::atomic<int> calls = 0;
  const auto fail = [&](size_t /*item*/, int /*slot*/) {
    ++calls;
    throw std::runtime_error("no");
  };
  EXPECT_THROW(parallel_for(1000, fail), std::runtime_error);
  EXPECT_LE(calls, 2);
  set_thread_count(1);
}

}  // namespace
}  // namespace tidecp

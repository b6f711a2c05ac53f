#include "cluster/ledger/skip.h"

#include <gtest/gtest.h>

#include "cluster/ledger/state.h"
#include "cluster/ledger/whole_coverage.h"

namespace tidecp::ledger {
namespace {

constexpr int64_t kNow = 1'800'000'000;

constexpr int64_t kYear = 365 * 86'400;

Version resumed(Version next, int64_t wall_seconds, uint64_t random = 0, int64_t born = 0) {
  return number_after(renumber_at(wall_seconds, born, next, random), next);
}

// At each age, half of the resumes restore some backup, and all come as early as they may.
TEST(Skip, EachResumeJumpsABillionAndAscendsWhicheverBackupItTakes) {
  for (const int64_t born : {int64_t{0}, kNow}) {
    std::vector<Version> backups = {5};
    Version seen = 1000;
    for (const int64_t age : {int64_t{0}, int64_t{262'100}, kYear, 5 * kYear, 130 * kYear}) {
      for (int64_t turn = 0, second = kNow + age; turn < 100; ++turn, ++second) {
        const uint64_t random = mix(second);
        const Version held = turn % 2 == 0 ? seen : backups[random % backups.size()];
        const int64_t wait = seconds_too_early(second, born, held);
        ASSERT_LE(wait, born == 0 || age > kYear ? 1000 : age < kYear ? 2 : 64);
        const Version next = resumed(held, second += wait, random, born);
        ASSERT_GT(next, seen);
        ASSERT_GE(next, held + 1'000'000'000);
        backups.push_back(next + 10);
        seen = next + 1000;
      }
    }
    EXPECT_LT(seen, uint64_t{1} << 53);
  }
}

// The second is made before the first is applied, on a clock that may be a little behind.
TEST(Skip, TwoResumesAtOnceStayWithTheClock) {
  for (const int64_t lag : {0, 1, 2}) {
    const Version first = resumed(5, kNow + 100, 0, kNow);
    EXPECT_EQ(number_after(renumber_at(kNow + 100 - lag, kNow, 5, 0), first), first);
    EXPECT_GT(seconds_too_early(kNow + 100 - lag, kNow, first), 0);
  }
}

TEST(Skip, NobodyWaitsForAClockThatIsBeforeTheFounding) {
  const Version next = resumed(5, kNow, 0, kNow + kYear);
  EXPECT_EQ(seconds_too_early(kNow + 5, kNow + kYear, next), 0);
  EXPECT_GE(resumed(next, kNow + 5, 0, kNow + kYear), next + 1'000'000'000);
}

TEST(Skip, OnlyAClusterThatHasHadNoBatchLearnsItsBirth) {
  for (const bool has_run : {false, true}) {
    State state;
    state.set_members({{0, "a"}});
    state.apply(1, Boot{0, 100});
    state.apply(2, Attempt{{0}});
    const Offer offer{{.id = {0}, .era = 2, .holders = {0}}, 0, {{{"p", 0}, 0, 1}}};
    if (has_run) state.apply(3, Advance{.admit = {offer}});
    state.apply(4, Birth{kNow});
    state.apply(5, Birth{kNow + 1});
    EXPECT_EQ(state.founding.born, has_run ? 0 : kNow);
  }
}

TEST(Skip, AWrongClockStillJumps) {
  const Version next = resumed(5, kNow);
  for (const int64_t second : {int64_t{-1}, int64_t{0}, kNow - 86'400, kNow, 100 * kNow}) {
    EXPECT_GE(resumed(next, second), next + 1'000'000'000) << second;
    EXPECT_LT(resumed(next, second), 2 * next) << second;
  }
  EXPECT_GT(resumed(next, kNow - 500, 1), resumed(next, kNow - 501, 999'999'999));
}

TEST(Skip, AnAbsentMemberOfAnOlderReleaseHoldsNoNumberBack) {
  State state;
  state.set_members({{0, "a"}, {1, "b"}});
  state.apply(1, Boot{0, 100});
  ASSERT_TRUE(state.roster.is_of_first_releases());
  for (const int64_t second : {kNow, kNow + 10}) {
    state.apply(2, renumber_at(second, 0, state.next_version(), 0));
    EXPECT_EQ(state.next_version(), number_at(second, 0));
    EXPECT_EQ(state.findings.book->next_id(), state.next_version());
  }
}

TEST(Skip, WhatWaitsIsGivenToTheFirstVersionAfterIt) {
  State state;
  uint64_t index = 0;
  state.set_members({{0, "a"}});
  state.apply(++index, Boot{0, 100});
  state.apply(++index, Attempt{{0}});
  const auto admit = [&](uint64_t seq) {
    const Offer offer{{.id = {seq}, .era = index, .holders = {0}}, 0, {{{"p", seq}, seq, 1}}};
    state.apply(++index, Advance{.admit = {offer}});
  };
  const auto publish = [&] {
    const Publication publication{state.work.attempt, state.next_version(), state.catalog.last()};
    state.apply(++index, Advance{publication});
  };
  admit(0);
  publish();
  admit(1);
  const findings::format5::Finding finding{
      .src = {Key()}, .dst = {Key()}, .port = {Key()}, .hours = {Key()}};
  state.apply(++index, Survey{state.work.attempt, {.put = {finding}}});
  state.apply(++index, Skip{100, 5000});
  admit(2);
  state.apply(++index, Renumber{100, 9000});
  publish();
  EXPECT_EQ(state.batches.find({"p", 0})->version, 1);
  EXPECT_EQ(state.batches.find({"p", 1})->version, 9000);
  EXPECT_EQ(state.batches.find({"p", 2})->version, 9000);
  EXPECT_EQ(state.findings.book->current().front().born, 9000);
  EXPECT_EQ(whole_coverage(state, 1), (Coverage{{"p", {{0, 0}}}}));
  EXPECT_EQ(Producers(state).changes(1, 9000), (Coverage{{"p", {{0, 2}}}}));
}

}  // namespace
}  // namespace tidecp::ledger

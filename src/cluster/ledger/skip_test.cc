#include "cluster/ledger/skip.h"

#include <gtest/gtest.h>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

constexpr int64_t kNow = 1'800'000'000;

Version resumed(Version next, int64_t wall_seconds, uint64_t random = 0) {
  return number_after(renumber_at(wall_seconds, random), next);
}

TEST(Skip, RestoresAscendWhicheverBackupEachTakes) {
  std::vector<Version> backups = {5};
  Version seen = 1000;
  for (int64_t second = kNow; second < kNow + 50; ++second) {
    const uint64_t random = mix(second);
    const Version next = resumed(backups[random % backups.size()], second, random);
    ASSERT_GT(next, seen);
    backups.push_back(next + 10);
    seen = next + 1000;
  }
  EXPECT_LT(seen, uint64_t{1} << 53);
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
  ASSERT_LT(state.roster.protocol(), kLevel5);
  for (const int64_t second : {kNow, kNow + 1}) {
    state.apply(2, renumber_at(second, 0));
    EXPECT_EQ(state.next_version(), second * 1'000'000);
    EXPECT_EQ(state.findings->next_id, state.next_version());
  }
}

TEST(Skip, BesideAnOlderReleaseTheNumbersStayNearTheClock) {
  const Version first = number_after(skip_at(kNow, 0), 5);
  const Version second = number_after(skip_at(kNow, ~uint64_t{0}), first);
  EXPECT_GE(second, first + 1'000'000'000);
  EXPECT_LT(second, resumed(5, kNow + 2000));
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
    const Publication publication{state.attempt, state.next_version(), state.catalog.last()};
    state.apply(++index, Advance{publication});
  };
  admit(0);
  publish();
  admit(1);
  const findings::Finding finding{
      .src = {Key()}, .dst = {Key()}, .port = {Key()}, .hours = {Key()}};
  state.apply(++index, Survey{state.attempt, {.put = {finding}}});
  state.apply(++index, Skip{100, 5000});
  admit(2);
  state.apply(++index, Renumber{100, 9000});
  publish();
  EXPECT_EQ(state.book.find({"p", 0})->version, 1);
  EXPECT_EQ(state.book.find({"p", 1})->version, 9000);
  EXPECT_EQ(state.book.find({"p", 2})->version, 9000);
  EXPECT_EQ(state.findings->revisions.at(0).finding->born, 9000);
  EXPECT_EQ(state.book.coverage(1), (Coverage{{"p", {{0, 0}}}}));
  EXPECT_EQ(state.book.coverage(9000, 1), (Coverage{{"p", {{0, 2}}}}));
}

}  // namespace
}  // namespace tidecp::ledger

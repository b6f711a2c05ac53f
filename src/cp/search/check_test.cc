// The gate beside a full refresh that has yet to end.

#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

using tensor::Entries;

class CheckTest : public testing::TestWithParam<size_t> {
 protected:
  explicit CheckTest(double effort = 0)
      : replay_({.settings = {.rank = 4, .effort = effort},
                 .values = tensor::Values::kBinary,
                 .members = GetParam()}) {
    Entries day(4);
    for (uint64_t hour = 0; hour < 24; ++hour) {
      day.append(noise(1500, hour, 100'000, hour));
      for (uint64_t service = 0; service < 4; ++service) day.append(block(service, hour));
    }
    replay_.ingest(day);
    for (Replay::Member& member : replay_.members()) call_for_sweep(member.model.summary);
    replay_.start_refresh();
  }

  bool is_closed() const { return need(replay_.summary()) == Need::kRefreshNow; }

  // The refresh is abandoned, and the first member loses all but its rows and cells.
  void fail() {
    const Legacy legacy = Legacy::of(replay_.members().back().model);
    replay_.members()[0].checked = replay_.members()[0].recent.size();
    for (Replay::Member& member : replay_.members()) member.model = regroup(member.model, legacy);
  }

  static Entries scan_by(uint64_t source, uint64_t hosts = 55) {
    Entries slice(4);
    for (uint64_t host = 0; host < hosts; ++host)
      slice.append({key(7'000'000 + source), key(7'000'000 + host), key(445), key(23)}, 1);
    return slice;
  }

  Replay replay_;
};
INSTANTIATE_TEST_SUITE_P(Members, CheckTest, testing::Values(1, 3));

TEST_P(CheckTest, OpensItAgainAndAgainForNoise) {
  for (uint64_t batch = 0; batch < 3; ++batch) {
    replay_.round(noise(100, 23, 100'000, 100 + batch));
    ASSERT_TRUE(is_closed());
    replay_.check();
    EXPECT_FALSE(is_closed()) << batch;
  }
  EXPECT_GE(replay_.verify({.random_starts = 0, .contests = 2}).ratio(), kPromisedRatio);
}

// One slice is too little to be a decisive pattern.
TEST_P(CheckTest, LeavesItClosedForAPatternThatCameInSlices) {
  for (uint64_t source = 0; source < 20; ++source) {
    replay_.round(scan_by(source, 45));
    replay_.check();
    if (source == 0) EXPECT_FALSE(is_closed());
  }
  EXPECT_TRUE(is_closed());
}

TEST_P(CheckTest, OpensItForNoiseAfterEachFailure) {
  for (uint64_t batch = 0; batch < 3; ++batch) {
    fail();
    replay_.round(noise(100, 23, 100'000, 100 + batch));
    ASSERT_TRUE(is_closed());
    replay_.check();
    EXPECT_FALSE(is_closed()) << batch;
  }
}

TEST_P(CheckTest, ClosesItNoLaterForSlicesThatFailuresHaveTaken) {
  for (Replay::Member& member : replay_.members())
    member.model.summary.accounts.sweep_after *= 100;  // So that only the slices can close it.
  const Replay start = replay_;
  const auto slices_let_in = [&](bool fails_before_check, bool fails_after_check) {
    replay_ = start;
    uint64_t source = 0;
    for (; source < 40 && !is_closed(); ++source) {
      replay_.round(scan_by(source));
      if (fails_before_check) fail();
      replay_.check();
      if (fails_after_check) fail();
    }
    return source;
  };
  const uint64_t calm = slices_let_in(false, false);
  ASSERT_LT(calm, 40);
  EXPECT_LE(slices_let_in(true, false), calm);
  EXPECT_LE(slices_let_in(false, true), calm);
}

TEST_P(CheckTest, LeavesItClosedOnceTheRefreshIsFarOverdue) {
  replay_.round(noise(27'000, 23, 100'000, 100));  // A share of 0.41.
  replay_.check();
  EXPECT_TRUE(is_closed());
}

// A probe sees only the changes, so it cannot stand in for the look that is overdue.
TEST_P(CheckTest, LeavesItClosedFarSoonerIfItCannotLook) {
  replay_.round(noise(5000, 23, 100'000, 100));
  const auto placement = partition::Placement::even(first_nodes(GetParam()), 1);
  study::run_team(GetParam(), [&](Team& team) {
    const Replay::Member& member = replay_.members()[team.seat()];
    const Checked checked =
        check_model({team, placement, {.rank = 4, .factors = tested_kind()}}, member.model,
                    member.store.cells(), member.recent.back(), 1, /*whole_from=*/Key());
    EXPECT_EQ(need(with_check(member.model, checked).summary), Need::kRefreshNow);
  });
}

// At this effort the tensor is too small for its rows to lag, and too large to go without a watch.
class CheckOfPromptRowsTest : public CheckTest {
 protected:
  CheckOfPromptRowsTest() : CheckTest(/*effort=*/0.05) {}
};
INSTANTIATE_TEST_SUITE_P(Members, CheckOfPromptRowsTest, testing::Values(1, 3));

TEST_P(CheckOfPromptRowsTest, OpensItWithTheRowOfAHostThatCameBeforeItsPeers) {
  constexpr uint64_t kHost = 7'000'000;
  Entries early(4);
  for (uint64_t server = 0; server < 3; ++server)
    early.append({key(kHost), key(server), key(0), key(24)}, 1);
  replay_.round(early);
  Entries peers = noise(100, 24, 100'000, 100);
  peers.append(block(0, 24));
  replay_.round(peers);
  ASSERT_TRUE(is_closed());
  replay_.check();
  ASSERT_FALSE(is_closed());
  // It sends what its peers do, in one of the 25 hours.
  EXPECT_NEAR(predicted(replay_, {key(kHost), key(0), key(0), key(0)}), 1.0 / 25, 0.01);
}

}  // namespace
}  // namespace tidecp::cp

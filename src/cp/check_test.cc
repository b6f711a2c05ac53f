// The gate beside a full refresh that has yet to end.

#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

using study::Replay;
using tensor::Entries;

class CheckTest : public testing::TestWithParam<size_t> {
 protected:
  CheckTest() {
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

  Replay replay_{{.settings = {.rank = 4, .effort = 0},
                  .values = tensor::Values::kBinary,
                  .members = GetParam()}};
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

TEST_P(CheckTest, LeavesItClosedForAPatternThatCameInSlices) {
  for (uint64_t source = 0; source < 20; ++source) {
    Entries slice(4);
    for (uint64_t host = 0; host < 55; ++host)
      slice.append({key(7'000'000 + source), key(7'000'000 + host), key(445), key(23)}, 1);
    replay_.round(slice);
    replay_.check();
    if (source == 0) EXPECT_FALSE(is_closed());
  }
  EXPECT_TRUE(is_closed());
}

TEST_P(CheckTest, LeavesItClosedOnceTheRefreshIsFarOverdue) {
  replay_.round(noise(5000, 23, 100'000, 100));
  replay_.check();
  EXPECT_TRUE(is_closed());
}

}  // namespace
}  // namespace tidecp::cp

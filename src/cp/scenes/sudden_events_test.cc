// The promise of fit, for the first version after something that no trend foretells.

#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

using tensor::Entries;
using tensor::Values;

// Sources from 1000 x `service` on call ten servers, in those hours. `share` picks among the cells.
Entries calls(uint64_t service, uint64_t sources, uint64_t first_hour, uint64_t end_hour,
              std::pair<double, double> share = {0, 1}) {
  Entries entries(4);
  for (uint64_t hour = first_hour; hour < end_hour; ++hour) {
    for (uint64_t i = 0; i < 10 * sources; ++i) {
      const double place = (mix(mix(mix(service) + hour) + i) >> 11) * 0x1p-53;
      if (place < share.first || place >= share.second) continue;
      const uint64_t base = 1'000'000 + 1000 * service;
      entries.append({key(base + i / 10), key(base + i % 10), key(443), key(hour)}, 1);
    }
  }
  return entries;
}

Entries scan(uint64_t hosts, uint64_t hour) {
  Entries entries(4);
  for (uint64_t host = 0; host < hosts; ++host) {
    entries.append({key(7'000'000), key(7'000'000 + host), key(445), key(hour)}, 1);
  }
  return entries;
}

// With no free effort a tensor is treated as a large one, so probes may open its gate.
class SuddenEventTest : public testing::TestWithParam<std::tuple<size_t, double>> {
 protected:
  static study::Setup given(int rank, Values values = Values::kBinary) {
    const auto [members, effort] = GetParam();
    return {.settings = {.rank = rank, .effort = effort}, .values = values, .members = members};
  }

  static void expect_the_promise(Replay& replay) {
    const Verification found = replay.verify({.random_starts = 0, .contests = 4});
    EXPECT_GE(found.ratio(), kPromisedRatio);
    EXPECT_NEAR(fit(replay.summary()), found.fit, 0.005);
  }
};
INSTANTIATE_TEST_SUITE_P(MembersAndEffort, SuddenEventTest,
                         testing::Values(std::tuple(1, 0.05), std::tuple(1, 0), std::tuple(3, 0)));

TEST_P(SuddenEventTest, AScanIsNotTakenForTheUsualNoise) {
  Replay replay(given(4));
  Entries day(4);
  for (uint64_t hour = 0; hour < 24; ++hour) day.append(noise(1500, hour, 100'000, hour));
  for (uint64_t service = 0; service < 3; ++service) day.append(calls(service, 8, 0, 24));
  replay.ingest(day);
  replay.ingest(scan(220, 23));
  expect_the_promise(replay);
}

TEST_P(SuddenEventTest, AScanIsNotHiddenByCellsThatTheModelAwaited) {
  Replay replay(given(9));
  Entries before = noise(32'000, 0, 100'000, 1);
  Entries after = scan(380, 3);
  for (uint64_t service = 0; service < 8; ++service) {
    before.append(calls(service, 40, 0, 3));
    before.append(calls(service, 40, 3, 4, {0, 0.78}));
    after.append(calls(service, 40, 3, 4, {0.78, 1}));
  }
  replay.ingest(before);
  replay.ingest(after);
  expect_the_promise(replay);
}

TEST_P(SuddenEventTest, ACorrectionThatLeavesTheEnergyAsItWasIsRefitted) {
  Replay replay(given(4, Values::kCount));
  Entries mistaken = noise(1000, 0, 100'000, 1);
  Entries before = calls(0, 50, 0, 2);
  before.append(mistaken);
  replay.ingest(before);
  std::ranges::fill(mistaken.counts, -1);
  mistaken.append(calls(1, 50, 0, 2));
  replay.ingest(mistaken);
  expect_the_promise(replay);
}

TEST_P(SuddenEventTest, AHugeCountThatHasExpiredLeavesNoTrace) {
  study::Setup setup = given(4, Values::kCount);
  setup.retained_bins = 2;
  Replay replay(setup);
  for (uint64_t hour = 0; hour < 4; ++hour) {
    Entries batch = calls(0, 20, hour, hour + 1);
    batch.append(noise(100, hour, 100'000, hour));
    if (hour == 0) batch.append({key(1), key(2), key(3), key(0)}, 1e15);
    replay.ingest(batch);
    replay.ingest(Entries(4));
    replay.ingest(Entries(4));
  }
  replay.ingest(scan(500, 3));
  expect_the_promise(replay);
}

// Each cell that fills a hole gains a refit nearly twice its own energy, and looks like noise.
TEST_P(SuddenEventTest, LateFlowsThatCompletePatternsWithNoComponentGetThemOne) {
  Replay replay(given(8));
  Entries before(4);
  for (uint64_t service = 0; service < 16; ++service) {
    before.append(calls(service, 80, 0, 4, {0, service < 8 ? 0.905 : 0.895}));
  }
  replay.ingest(before);
  for (uint64_t service = 8; service < 12; ++service) {
    replay.ingest(calls(service, 80, 0, 4, {0.895, 0.97}));
    expect_the_promise(replay);
  }
}

TEST_P(SuddenEventTest, LightFlowsInTheHolesOfHeavyPatternsGetThemAComponent) {
  Replay replay(given(8, Values::kCount));
  Entries before(4);
  Entries late(4);
  for (uint64_t service = 0; service < 16; ++service) {
    before.append(calls(service, 40, 0, 4, {0, service < 8 ? 0.505 : 0.495}));
    if (service >= 8) late.append(calls(service, 40, 0, 4, {0.495, 1}));
  }
  std::ranges::fill(before.counts, 60);
  replay.ingest(before);
  replay.round(late);
  EXPECT_EQ(need(replay.summary()), Need::kRefreshNow);
  replay.ingest(Entries(4));
  expect_the_promise(replay);
}

// Light noise keeps the tensor's root mean square far below those patterns' values.
TEST_P(SuddenEventTest, LightFlowsInTheHolesOfVeryHeavyPatternsGetThemAComponent) {
  Replay replay(given(8, Values::kCount));
  Entries before = noise(100'000, 0, 20'000, 1);
  Entries late(4);
  for (uint64_t service = 0; service < 16; ++service) {
    const uint64_t base = 1'000'000 + 1000 * service;
    for (uint64_t i = 0; i < 100; ++i) {
      const std::array cell{key(base + i / 20), key(base + i / 4 % 5), key(443), key(i % 4)};
      if (mix(i) % 2 == 0) {
        before.append(cell, service < 8 ? 40.1 : 40);
      } else if (service >= 8) {
        late.append(cell, 1);
      }
    }
  }
  replay.ingest(before);
  replay.round(late);
  EXPECT_EQ(need(replay.summary()), Need::kRefreshNow);
  replay.ingest(Entries(4));
  expect_the_promise(replay);
}

TEST_P(SuddenEventTest, ABlockThatComesInThinSlicesIsNotTakenForNoise) {
  Replay replay(given(4));
  Entries day(4);
  for (uint64_t hour = 0; hour < 24; ++hour) day.append(noise(1500, hour, 100'000, hour));
  for (uint64_t service = 0; service < 3; ++service) day.append(calls(service, 8, 0, 24));
  replay.ingest(day);
  for (int slice = 0; slice < 16; ++slice) {
    replay.ingest(calls(9, 40, 23, 24, {slice / 16.0, (slice + 1) / 16.0}));
    if (slice % 4 == 3) expect_the_promise(replay);
  }
}

TEST_P(SuddenEventTest, TheFitStaysTrueWhileTheLastCellsOfAPerfectHourTrickleIn) {
  for (const uint64_t sources : {300, 3000}) {
    Replay replay(given(2));
    replay.ingest(calls(0, sources, 0, 1));
    replay.ingest(calls(0, sources - 3, 1, 2));
    for (uint64_t i = 10 * (sources - 3); i < 10 * sources; ++i) {
      Entries one(4);
      one.append({key(1'000'000 + i / 10), key(1'000'000 + i % 10), key(443), key(1)}, 1);
      replay.ingest(one);
      const double exact = replay.exact_fit();
      ASSERT_NEAR(fit(replay.summary()), exact, 0.005) << i;
    }
    EXPECT_GT(replay.exact_fit(), kPromisedRatio);
  }
}

}  // namespace
}  // namespace tidecp::cp

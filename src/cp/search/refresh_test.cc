#include "cp/search/refresh.h"

#include <gmock/gmock.h>

#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

using testing::ElementsAre;
using testing::IsSupersetOf;

class RefreshTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, RefreshTest, testing::Values(1, 3));

TEST_P(RefreshTest, AnEmptyTensorHasNoComponents) {
  Replay replay(setup(4, GetParam()));
  EXPECT_EQ(need(replay.summary()), Need::kNothing);
  refresh_now(replay);
  EXPECT_EQ(need(replay.summary()), Need::kNothing);
  EXPECT_THAT(live_ids(replay.summary()), ElementsAre());
  EXPECT_EQ(fit(replay.summary()), 1);
  EXPECT_EQ(replay.verify({}).seeded, 1);
}

TEST_P(RefreshTest, OneCellOfAnySizeIsOneComponent) {
  for (const double count : {1e-20, 1e-6, 1.0, 1e15}) {
    Replay replay(setup(4, GetParam()));
    tensor::Entries cell;
    cell.append({key(1), key(2), key(3), key(4)}, count);
    replay.ingest(cell);
    EXPECT_THAT(live_ids(replay.summary()), ElementsAre(1));
    EXPECT_NEAR(describe(replay.summary()).components[0].weight / count, 1, 1e-3);
    EXPECT_GT(fit(replay.summary()), 0.998);
  }
}

// The fits of a short stream's last version and of its refits, with all counts scaled.
Verification scaled_stream(study::Setup given, double scale) {
  Replay replay(given);
  for (int hour = 0; hour < 6; ++hour) {
    tensor::Entries batch = ordinary_hour(hour);
    for (double& count : batch.counts) count *= scale;
    if (given.settings.modes == 3) batch.keys.erase(batch.keys.begin() + 2);
    if (given.settings.modes == 5) batch.keys.insert(batch.keys.begin() + 1, batch.keys[2]);
    replay.ingest(batch);
    EXPECT_NEAR(fit(replay.summary()), measure(replay).fit, 0.005) << scale;
  }
  return replay.verify({.random_starts = 2, .contests = 2});
}

TEST_P(RefreshTest, TheScaleOfTheCountsChangesNoFit) {
  study::Setup given = setup(3, GetParam());
  for (const int modes : {3, 4, 5}) {
    given.settings.modes = modes;
    const Verification plain = scaled_stream(given, 1);
    for (const double scale : {1e-18, 1e-9, 1e9, 1e17}) {
      SCOPED_TRACE(fmt::format("{} modes, scaled by {}", modes, scale));
      const Verification found = scaled_stream(given, scale);
      EXPECT_NEAR(found.fit, plain.fit, 0.002);
      EXPECT_NEAR(found.continued, plain.continued, 0.002);
      EXPECT_NEAR(found.random, plain.random, 0.002);
      EXPECT_NEAR(found.seeded, plain.seeded, 0.002);
    }
  }
}

TEST_P(RefreshTest, ATensorOfRankOneIsOneComponentAtAnyScale) {
  for (const double scale : {1e-18, 1e18}) {
    Replay replay(setup(4, GetParam()));
    for (int hour = 0; hour < 40; ++hour) replay.ingest(block(1, hour, scale / 9));
    EXPECT_THAT(live_ids(replay.summary()), ElementsAre(1)) << scale;
    EXPECT_GT(measure(replay).fit, 0.995) << scale;
  }
}

TEST(Verify, RandomStartsConvergeWithFarMoreComponentsThanTheDataNeed) {
  Replay replay(setup(32));
  replay.ingest(block(1, 0));
  EXPECT_GT(replay.verify({.random_starts = 1}).random, 0.99);
}

// Each of twelve scans is weaker than a service, but three that cross fit in two components.
TEST(Verify, TheSeededRefitFindsPatternsThatGainOnlyTogether) {
  if (tested_kind() != factors::Kind::kSigned) GTEST_SKIP() << "its components cancel";
  tensor::Entries flows(4);
  for (uint64_t cell = 0; cell < 16 * 100; ++cell) {
    const uint64_t base = 100 * (cell / 100);
    flows.append({key(base + cell % 5), key(base + cell / 5 % 2), key(443), key(cell / 10 % 10)},
                 1);
  }
  for (uint64_t scan = 0; scan < 12; ++scan) {
    for (uint64_t i = 1; i <= 90; ++i) {
      const auto label = [&](uint64_t mode) {
        return key(10'000 * (1 + scan / 3) + (mode == scan % 3 ? i : 0));
      };
      flows.append({label(0), label(1), label(2), key(0)}, 1);
    }
  }
  Replay replay({.settings = {.rank = 16}, .values = tensor::Values::kBinary});
  replay.load(flows);
  EXPECT_GT(replay.verify({.random_starts = 0}).seeded, 0.99 * fit(8 * 100, flows.size()));
}

TEST(Verify, FailsIfNoRefitExplainsAnything) {
  EXPECT_LT(Verification{.nonzeros = 1}.ratio(), kPromisedRatio);
  EXPECT_EQ((Verification{.fit = 0.2, .continued = 0.2, .seeded = 0.4}.ratio()), 0.5);
}

// Each hour of the scan has longer fibers than any community, and the scan has 93% of the energy.
TEST_P(RefreshTest, ASlowScanDoesNotHideStrongerCommunities) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Replay replay({.settings = {.rank = 6, .effort = 0}, .members = GetParam(), .seed = seed});
    tensor::Entries flows(4);
    for (uint64_t hour = 0; hour < 20; ++hour) {
      for (uint64_t i = 0; i < 2000; ++i) {
        flows.append(
            {key(1), key(10'000 + i + 2000 * hour), key(1000 + 10 * hour + i % 10), key(hour)}, 1);
      }
      for (uint64_t community = 1; community <= 6; ++community) {
        for (uint64_t i = 0; i < 24; ++i) {
          flows.append(
              {key(100 * community + i / 4), key(100 * community + i % 4), key(443), key(hour)}, 1);
        }
      }
    }
    replay.ingest(flows);
    for (uint64_t first = 100; first <= 600; first += 100) {
      EXPECT_NEAR(predicted(replay, {key(first), key(first), key(443), key(7)}), std::log(2), 0.01);
    }
  }
}

// Each hour a scanner tries new ports on many hosts. Those blocks are the best components, but
// their fibers are short, and lone beacons have longer ones.
TEST_P(RefreshTest, BeaconsDoNotHideAScanOfManyPortsOnManyHosts) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Replay replay({.settings = {.rank = 4, .effort = 0}, .members = GetParam(), .seed = seed});
    tensor::Entries flows = noise(20'000, 1, 1'000'000, seed);
    for (uint64_t hour = 0; hour < 40; ++hour) {
      for (uint64_t i = 100; i < 120; ++i) flows.append({key(i), key(i), key(80), key(hour)}, 3);
      for (uint64_t i = 0; hour % 10 == 0 && i < 256; ++i) {
        flows.append({key(1), key(i % 16), key(1000 + 16 * hour + i / 16), key(hour)}, 1);
      }
    }
    replay.ingest(flows);
    for (uint64_t hour = 0; hour < 40; hour += 10) {
      EXPECT_NEAR(predicted(replay, {key(1), key(0), key(1000 + 16 * hour), key(hour)}),
                  std::log(2), 0.01);
    }
  }
}

// Its cells are few and its fibers short, beside those of the old hours.
TEST_P(RefreshTest, ABurstInTheNewestHourIsFoundAmongManyOldOnes) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Replay replay({.settings = {.rank = 4, .effort = 0}, .members = GetParam(), .seed = seed});
    tensor::Entries flows(4);
    for (uint64_t hour = 0; hour < 200; ++hour) {
      for (uint64_t i = 100; i < 300; ++i) flows.append({key(i), key(i), key(80), key(hour)}, 2);
    }
    for (uint64_t i = 0; i < 900; ++i) {
      flows.append({key(1000 + i / 30), key(1000 + i % 30), key(80), key(200)}, 1);
    }
    replay.ingest(flows);
    EXPECT_NEAR(predicted(replay, {key(1000), key(1000), key(80), key(200)}), std::log(2), 0.01);
  }
}

// One server has new clients each hour, and a scanner tries new ports on it. Components that cancel
// can fit all of the scan for the price of one, but only a random start finds them.
TEST_P(RefreshTest, ALargeTensorOfOneSiteIsNotBeatenByARandomStart) {
  tensor::Entries flows = noise(3000, 0, 100'000, 1);
  for (uint64_t hour = 0; hour < 6; ++hour) {
    for (uint64_t i = 0; i < 100; ++i) {
      flows.append({key(1000 + 100 * hour + i), key(1), key(80), key(hour)}, 1);
      if (i < 80) flows.append({key(2), key(1), key(1000 + 100 * hour + i), key(hour)}, 1);
    }
  }
  // This leaves it one sweep of free work, as if it had two million cells.
  Replay replay({.settings = {.rank = 8, .effort = 0.0015}, .members = GetParam()});
  replay.ingest(flows);
  const Verification found = replay.verify({.contests = 0});
  EXPECT_GT(found.ratio(), kPromisedRatio);
  // The eight best fibers give 0.0979, and only components that cancel do better.
  EXPECT_GT(found.fit, tested_kind() == factors::Kind::kSigned ? 0.1 : 0.0979);
}

TEST_P(RefreshTest, AHugeCountAmongOrdinaryOnesIsFitted) {
  Replay replay(setup(4, GetParam()));
  for (int hour = 0; hour < 6; ++hour) {
    tensor::Entries batch = ordinary_hour(hour);
    if (hour == 2) batch.append({key(1), key(2), key(0), key(2)}, 1e15);
    replay.ingest(batch);
    EXPECT_NEAR(fit(replay.summary()), measure(replay).fit, 0.005);
  }
  EXPECT_GT(measure(replay).fit, 0.998);
}

TEST_P(RefreshTest, ARankAboveTheTrueRankLeavesColumnsUnused) {
  Replay replay(setup(16, GetParam()));
  for (int pattern = 0; pattern < 6; pattern += 2) replay.ingest(block(pattern, 0));
  EXPECT_THAT(live_ids(replay.summary()), ElementsAre(1, 2, 3));
  EXPECT_GT(measure(replay).fit, 0.998);
}

TEST_P(RefreshTest, FillsTheRankIfTheDataAllow) {
  Replay replay(setup(20, GetParam()));
  replay.ingest(ordinary_hour(0));
  EXPECT_EQ(live_ids(replay.summary()).size(), 20);
}

TEST_P(RefreshTest, ComponentsKeepTheirIdsAndSigns) {
  Replay replay(setup(3, GetParam()));
  replay.ingest(ordinary_hour(0));
  const std::vector<ComponentId> ids = live_ids(replay.summary());
  for (int hour = 1; hour < 10; ++hour) {
    replay.ingest(ordinary_hour(hour));
    ASSERT_EQ(live_ids(replay.summary()), ids);
    for (int mode = 0; mode < 4; ++mode) {
      for (int r = 0; r < 3; ++r) EXPECT_GT(replay.rows().top(mode, r, 1).at(0).value, 0);
    }
  }
}

TEST_P(RefreshTest, ACampaignClosesTheGateAndTakesANewId) {
  Replay replay(setup(3, GetParam()));
  replay.ingest(ordinary_hour(0));
  replay.round(block(7, 1, 5));
  EXPECT_EQ(need(replay.summary()), Need::kRefreshNow);
  refresh_now(replay);
  EXPECT_EQ(need(replay.summary()), Need::kNothing);
  EXPECT_THAT(live_ids(replay.summary()), IsSupersetOf({4}));
  EXPECT_TRUE(replay.summary().exact);
  EXPECT_NEAR(fit(replay.summary()), measure(replay).fit, 1e-4);
}

TEST(Refresh, CatchesUpWithRoundsAndMovesThatCameMeanwhile) {
  Replay replay(setup(3, 3));
  for (int hour = 0; hour < 5; ++hour) replay.round(ordinary_hour(hour));
  replay.start_refresh();
  replay.round(ordinary_hour(5));
  const std::vector<NodeId> nodes{2, 0};
  const auto placement = partition::Placement::even(nodes, 2);
  replay.place(placement);
  replay.round(ordinary_hour(6));
  replay.finish_refresh();

  const Verification found = replay.verify({});
  EXPECT_EQ(replay.summary().nonzeros, found.nonzeros);
  EXPECT_GT(found.fit, 0.99 * found.seeded);
  EXPECT_NEAR(predicted(replay, {key(0), key(0), key(0), key(6)}), 1, 0.01);
  EXPECT_TRUE(replay.members()[1].model.rows.empty());
}

void expect_a_rebuild(const study::Setup& given) {
  Replay replay(given);
  replay.ingest(block(9, 0));
  for (int hour = 1; hour < 5; ++hour) replay.ingest(ordinary_hour(hour));
  replay.members().back().model.rows = empty_model({.rank = 3}).rows;
  for (Replay::Member& member : replay.members()) {
    member.store.drop_before(key(1));
    member.model = distrust(member.model, 100);
  }
  EXPECT_EQ(need(replay.summary()), Need::kRefreshNow);
  replay.ingest(block(5, 5, 9));

  const Verification found = replay.verify({});
  EXPECT_EQ(replay.summary().nonzeros, found.nonzeros);
  EXPECT_NEAR(fit(replay.summary()), found.fit, 1e-4);
  EXPECT_GT(found.fit, 0.99 * found.seeded);
  EXPECT_GE(std::ranges::max(replay.summary().ids), 100);
  EXPECT_EQ(replay.rows().count(kTime), 5);
  EXPECT_FALSE(replay.rows().find(0, key(900)));
}

TEST_P(RefreshTest, RebuildsADistrustedModelFromItsCells) {
  study::Setup given = setup(3, GetParam());
  expect_a_rebuild(given);
  given.settings.effort = 0;
  expect_a_rebuild(given);
}

TEST(Refresh, DoubtsRaisedWhileItRunsKeepTheGateClosed) {
  Replay replay(setup(3));
  replay.round(ordinary_hour(0));
  replay.start_refresh();
  replay.members()[0].model = distrust(replay.members()[0].model);
  replay.finish_refresh();
  EXPECT_EQ(need(replay.summary()), Need::kRefreshNow);
}

// With no free effort, every tensor is treated as a large one.
class ProbeTest : public RefreshTest {
 protected:
  static Replay mature(tensor::Values values) {
    Replay replay({.settings = {.rank = 4, .effort = 0}, .values = values, .members = GetParam()});
    for (int hour = 0; hour < 30; ++hour) replay.round(ordinary_hour(hour));
    refresh_now(replay);
    return replay;
  }
};
INSTANTIATE_TEST_SUITE_P(Members, ProbeTest, testing::Values(1, 3));

TEST_P(ProbeTest, ClearsDiffuseNoiseWithoutOldCells) {
  Replay replay = mature(tensor::Values::kLog1p);
  replay.round(noise(700, 30, 100'000, 1));
  ASSERT_EQ(need(replay.summary()), Need::kRefreshNow);
  for (Replay::Member& member : replay.members()) member.store.drop_before(key(99));
  refresh_now(replay);
  EXPECT_EQ(replay.costs().probes.calls, 1);
  EXPECT_EQ(need(replay.summary()), Need::kNothing);
}

TEST_P(ProbeTest, ACampaignThatCreepsInStillGetsAComponent) {
  Replay replay = mature(tensor::Values::kCount);
  for (int i = 0; i < 40; ++i) {
    tensor::Entries batch = noise(150, 30, 100'000, i);
    batch.append(block(7, 30, 0.05));
    replay.ingest(batch);
    const Verification found = replay.verify({.random_starts = 0, .contests = 2});
    ASSERT_GT(found.fit, 0.98 * found.seeded) << i;
  }
  EXPECT_GT(replay.costs().probes.calls, 0);
  EXPECT_NEAR(predicted(replay, {key(700), key(700), key(1), key(30)}), 2, 0.2);
}

// The model fits poorly, so most of what arrives is expected to stay unexplained.
TEST_P(ProbeTest, ABurstOfRepeatsIsNotTakenForTheUsualNoise) {
  Replay replay({.settings = {.rank = 3, .effort = 0},
                 .values = tensor::Values::kCount,
                 .members = GetParam()});
  for (int hour = 0; hour < 30; ++hour) {
    replay.round(noise(3000, hour, 100'000, hour));
    for (int pattern = 0; pattern < 3; ++pattern) replay.round(block(pattern, hour, 0.25));
  }
  refresh_now(replay);
  ASSERT_FALSE(replay.summary().usual_bin.empty());
  // The burst's energy grows with the square of the rounds, and a refit could have all of it.
  const tensor::Entries step = block(7, 30, 0.05);
  const double energy = tensor::Cells::of(step, tensor::Values::kCount).energy();
  int rounds = 0;
  for (; need(replay.summary()) != Need::kRefreshNow; ++rounds) replay.round(step);
  const double room = allowance(replay.summary()) - replay.summary().accounts.owed;
  EXPECT_LT((rounds - 1) * (rounds - 1) * energy, 1.05 * room);
}

TEST_P(ProbeTest, ReadsAllCellsIfRecentOnesAreMissing) {
  Replay replay = mature(tensor::Values::kLog1p);
  replay.round(noise(700, 30, 100'000, 1));
  replay.members().back().recent.clear();
  refresh_now(replay);
  EXPECT_EQ(replay.costs().probes.calls, 0);
  EXPECT_EQ(replay.costs().looks.calls, 1);
}

TEST(Refresh, WorksWithThreeModesAndWithFive) {
  for (const int modes : {3, 5}) {
    study::Setup generic = setup(4, 2);
    generic.settings.modes = modes;
    Replay replay(generic);
    for (int hour = 0; hour < 5; ++hour) {
      tensor::Entries batch = ordinary_hour(hour);
      if (modes == 3) batch.keys.erase(batch.keys.begin() + 2);
      if (modes == 5) batch.keys.insert(batch.keys.begin() + 1, std::vector(batch.size(), key(7)));
      replay.ingest(batch);
      const Verification found = replay.verify({});
      EXPECT_GT(found.ratio(), kPromisedRatio);
    }
  }
}

}  // namespace
}  // namespace tidecp::cp

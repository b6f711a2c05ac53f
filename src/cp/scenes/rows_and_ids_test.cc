// What readers rely on beside the fit: that labels have their rows, and patterns their ids.

#include <gmock/gmock.h>

#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

using tensor::Entries;

class RowsAndIdsTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, RowsAndIdsTest, testing::Values(1, 3));

// The id of the component in which a source is strongest.
ComponentId holder_of(const Replay& replay, Key source) {
  const std::vector<float> row = replay.rows().find(0, source).value();
  const std::vector<Component> components = describe(replay.summary()).components;
  const auto strength = [&](size_t r) {
    // The weights of signed components mean little, since those may cancel.
    const double weight = tested_kind() == factors::Kind::kSigned ? 1 : components[r].weight;
    return std::abs(row[r] * components[r].scales[0] * weight);
  };
  return components[std::ranges::max(std::views::iota(size_t{0}, row.size()), {}, strength)].id;
}

TEST_P(RowsAndIdsTest, AServiceKeepsItsIdWhenAFloodHitsItsServer) {
  Replay replay(setup(8, GetParam()));
  Entries services(4);
  for (int hour = 0; hour < 6; ++hour) {
    for (int pattern = 1; pattern <= 3; ++pattern) services.append(block(pattern, hour));
  }
  replay.ingest(services);
  const ComponentId id = holder_of(replay, key(102));
  Entries flood(4);
  for (uint64_t i = 0; i < 30'000; ++i)
    flood.append({key(10'000 + i), key(102), key(1), key(5)}, 9);
  replay.ingest(flood);
  EXPECT_EQ(holder_of(replay, key(102)), id);
  EXPECT_NE(holder_of(replay, key(10'000)), id);
}

TEST_P(RowsAndIdsTest, ANewHostGetsItsRowWithItsPatternsFirstCellsOfAnOpenHour) {
  Replay replay(setup(6, GetParam()));
  Entries before(4);
  for (int hour = 0; hour < 10; ++hour) {
    for (int pattern = hour < 9 ? 1 : 2; pattern <= 6; ++pattern)
      before.append(block(pattern, hour));
  }
  replay.ingest(before);
  Entries batch = block(1, 9);
  for (uint64_t dst = 0; dst < 3; ++dst)
    batch.append({key(9999), key(100 + dst), key(1), key(9)}, 1 + dst);
  replay.round(batch);
  // It sends what source 100 does, in one of the ten hours.
  EXPECT_NEAR(predicted(replay, {key(9999), key(100), key(1), key(9)}), 0.1, 0.02);
}

// Some of a service's clients call its two servers.
Entries calls(uint64_t service, uint64_t first, uint64_t end, uint64_t hour) {
  Entries entries(4);
  for (uint64_t i = 2 * first; i < 2 * end; ++i)
    entries.append({key(1000 * service + i / 2), key(10 * service + i % 2), key(1), key(hour)}, 1);
  return entries;
}

// Twelve services in twenty hours. The first has yet to begin the last hour.
Replay before_a_service_begins(size_t members, double effort = 0.1, Entries before = Entries(4)) {
  Replay replay({.settings = {.rank = 12, .effort = effort},
                 .values = tensor::Values::kBinary,
                 .members = members});
  for (uint64_t hour = 0; hour < 20; ++hour) {
    before.append(noise(2000, hour, 100'000, hour));
    for (uint64_t service = hour < 19 ? 1 : 2; service <= 12; ++service)
      before.append(calls(service, 0, 60, hour));
  }
  replay.ingest(before);
  return replay;
}

TEST_P(RowsAndIdsTest, ANewHostThatComesBeforeItsPeersGetsItsRowWhenTheyCome) {
  for (const bool refresh_between : {false, true}) {
    Replay replay = before_a_service_begins(GetParam());
    replay.round(calls(1, 60, 61, 19));
    if (refresh_between) refresh_now(replay);
    for (uint64_t first = 0; first < 60; first += 3) replay.round(calls(1, first, first + 3, 19));
    ASSERT_NE(need(replay.summary()), Need::kRefreshNow);
    // It sends what its peers do, in one of the twenty hours.
    EXPECT_NEAR(predicted(replay, {key(1060), key(10), key(1), key(19)}), 0.05, 0.005);
  }
}

// The team keeps only what it would after a restart.
void restart(Replay& replay) {
  for (Replay::Member& member : replay.members())
    member.model = regroup({member.model.summary, member.model.rows}, Legacy::of(member.model));
}

TEST_P(RowsAndIdsTest, AnEarlyHostGetsItsRowAfterARestart) {
  for (const bool refresh_between : {false, true}) {
    Replay replay = before_a_service_begins(GetParam());
    replay.round(calls(1, 60, 61, 19));
    restart(replay);
    if (refresh_between) refresh_now(replay);
    for (uint64_t first = 0; first < 60; first += 3) replay.round(calls(1, first, first + 3, 19));
    EXPECT_NEAR(predicted(replay, {key(1060), key(10), key(1), key(19)}), 0.05, 0.005);
  }
}

TEST_P(RowsAndIdsTest, SoItDoesThoughALaterHourGrowsFirst) {
  Replay replay = before_a_service_begins(GetParam());
  replay.round(calls(1, 60, 61, 19));
  restart(replay);
  for (uint64_t first = 0; first < 60; first += 3) replay.round(calls(2, first, first + 3, 20));
  for (uint64_t first = 0; first < 60; first += 3) replay.round(calls(1, first, first + 3, 19));
  EXPECT_NEAR(predicted(replay, {key(1060), key(10), key(1), key(19)}), 0.05, 0.005);
}

TEST_P(RowsAndIdsTest, AnEarlyHostGetsItsRowAlthoughItCameBeforeItsPatternHadAComponent) {
  Replay replay = before_a_service_begins(GetParam(), 0.1, calls(1, 60, 61, 19));
  for (uint64_t first = 0; first < 60; first += 3) replay.round(calls(1, first, first + 3, 19));
  EXPECT_NEAR(predicted(replay, {key(1060), key(10), key(1), key(19)}), 0.05, 0.005);
}

// With so little effort the tensor counts as large.
TEST_P(RowsAndIdsTest, InALargeTensorAnEarlyHostHasItsRowAfterEveryRound) {
  for (const bool has_component : {true, false}) {
    const Entries early = calls(1, 60, 61, 19);
    Replay replay = before_a_service_begins(GetParam(), 0.05, has_component ? Entries(4) : early);
    if (has_component) replay.round(early);
    for (uint64_t first = 0; first < 60; first += 3) {
      replay.round(calls(1, first, first + 3, 19));
      // The host's row follows the share of its peers that have come.
      const double wanted = 0.05 * (first + 3) / 60;
      EXPECT_NEAR(predicted(replay, {key(1060), key(10), key(1), key(0)}), wanted, 0.005) << first;
    }
    EXPECT_NEAR(fit(replay.summary()), replay.exact_fit(), 1e-3);
  }
}

TEST_P(RowsAndIdsTest, AfterARestartOfALargeTensorItGetsItsRowAtTheNextFlush) {
  Replay replay = before_a_service_begins(GetParam(), 0.05);
  replay.round(calls(1, 60, 61, 19));
  restart(replay);
  for (uint64_t first = 0; first < 60; first += 3) replay.round(calls(1, first, first + 3, 19));
  EXPECT_TRUE(awaits_flush(replay.members()[0].model));
  replay.start_flush();
  replay.finish_flush();
  EXPECT_FALSE(awaits_flush(replay.members()[0].model));
  EXPECT_NEAR(predicted(replay, {key(1060), key(10), key(1), key(19)}), 0.05, 0.005);
  EXPECT_NEAR(fit(replay.summary()), replay.exact_fit(), 1e-3);
}

TEST(EarlyHosts, CostNoTraffic) {
  Replay replay = before_a_service_begins(3);
  const auto bytes_for = [&](const Entries& batch) {
    const uint64_t before = replay.costs().rounds.traffic.bytes;
    replay.round(batch);
    return replay.costs().rounds.traffic.bytes - before;
  };
  const uint64_t usual = bytes_for(calls(2, 60, 63, 19));
  replay.round(calls(1, 60, 61, 19));
  for (uint64_t first = 0; first < 60; first += 3)
    EXPECT_LT(bytes_for(calls(1, first, first + 3, 19)), 2 * usual) << first;
}

TEST_P(RowsAndIdsTest, AHugeCountRetiresNoPatternThatItDoesNotTouch) {
  for (const double count : {1e6, 1e15}) {
    Replay replay(setup(8, GetParam()));
    for (int pattern = 1; pattern <= 7; ++pattern) replay.ingest(block(pattern, 0));
    const std::vector<ComponentId> ids = live_ids(replay.summary());
    ASSERT_EQ(ids.size(), 7);
    Entries huge(4);
    huge.append({key(9999), key(9999), key(1), key(0)}, count);
    replay.ingest(huge);
    EXPECT_THAT(live_ids(replay.summary()), testing::IsSupersetOf(ids)) << count;
    EXPECT_NEAR(predicted(replay, {key(300), key(300), key(1), key(0)}), 1, 0.01) << count;
  }
}

TEST_P(RowsAndIdsTest, AHugeCountThatKeepsGrowingRetiresNoPatternThatItDoesNotTouch) {
  Replay replay({.settings = {.rank = 8}, .values = tensor::Values::kCount, .members = GetParam()});
  Entries services = noise(500, 0, 5000, 1);
  for (int pattern = 1; pattern <= 6; ++pattern) services.append(block(pattern, 0));
  replay.ingest(services);
  std::vector<ComponentId> ids;
  for (int pattern = 2; pattern <= 6; ++pattern)
    ids.push_back(holder_of(replay, key(100 * pattern)));
  for (int batch = 0; batch < 30; ++batch) {
    Entries huge(4);
    huge.append({key(100), key(100), key(80), key(0)}, 4'294'967'295);
    replay.ingest(huge);
    ASSERT_THAT(live_ids(replay.summary()), testing::IsSupersetOf(ids)) << batch;
  }
  EXPECT_NEAR(predicted(replay, {key(300), key(300), key(1), key(0)}), 1, 0.01);
}

TEST(CoreTest, AHugeCountRetiresNoPatternOfALargeTensor) {
  Replay replay(setup(4));
  Entries before = noise(2'100'000, 0, 20'000, 1);
  for (int pattern = 1; pattern <= 3; ++pattern) before.append(block(pattern, 1, 10));
  replay.load(before);
  refresh_now(replay);
  const ComponentId id = holder_of(replay, key(300));
  Entries huge(4);
  huge.append({key(99'999), key(99'999), key(1), key(0)}, 1e12);
  replay.ingest(huge);
  EXPECT_EQ(holder_of(replay, key(300)), id);
  EXPECT_NEAR(predicted(replay, {key(300), key(300), key(1), key(1)}), 10, 0.1);
}

TEST_P(RowsAndIdsTest, APatternThatFollowsAHugeCountGetsAComponent) {
  for (const double count : {1e6, 1e10, 1e15}) {
    Replay replay(setup(8, GetParam()));
    Entries huge(4);
    huge.append({key(9999), key(9999), key(1), key(0)}, count);
    replay.ingest(huge);
    replay.ingest(block(3, 0));
    refresh_now(replay);
    EXPECT_NEAR(predicted(replay, {key(300), key(300), key(1), key(0)}), 1, 0.01) << count;
    EXPECT_EQ(live_ids(replay.summary()).size(), 2) << count;
  }
}

TEST_P(RowsAndIdsTest, BesideAHugeCountAPatternTakesThePlaceOfAWeakerOne) {
  Replay replay(setup(3, GetParam()));
  Entries before = block(1, 0, 2);
  before.append(block(2, 0));
  before.append({key(9999), key(9999), key(1), key(0)}, 1e12);
  replay.ingest(before);
  replay.ingest(block(3, 0, 3));
  refresh_now(replay);
  EXPECT_NEAR(predicted(replay, {key(100), key(100), key(1), key(0)}), 2, 0.01);
  EXPECT_NEAR(predicted(replay, {key(300), key(300), key(1), key(0)}), 3, 0.01);
}

TEST_P(RowsAndIdsTest, ALabelThatWasSentOnlyWithZeroHasARow) {
  Replay replay(setup(4, GetParam()));
  for (const int hour : {0, 1}) {
    Entries batch = block(1, hour);
    batch.append({key(9000 + hour), key(9000), key(1), key(hour)}, 0);
    replay.round(batch);
    EXPECT_TRUE(replay.rows().find(0, key(9000 + hour)));
    refresh_now(replay);
    EXPECT_TRUE(replay.rows().find(0, key(9000)));
    EXPECT_TRUE(replay.rows().find(1, key(9000)));
  }
}

}  // namespace
}  // namespace tidecp::cp

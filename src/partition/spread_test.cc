#include "partition/spread.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/team.h"
#include "tools/study/tiles/round_replay.h"

namespace tidecp::partition {
namespace {

// Two sources send 5% each, and they are new in every third round.
std::vector<RoundReplay::Stripe> round_of(uint64_t round, size_t entries, std::mt19937_64& random) {
  std::vector<RoundReplay::Stripe> stripes(4);
  for (size_t i = 0; i < entries; ++i) {
    const uint64_t lot = random() % 20;
    const Key source = lot < 2 ? Key{1 + lot, round / 3} : Key{0, random()};
    stripes[i % stripes.size()].sources.push_back(source);
    stripes[i % stripes.size()].positions.push_back(slice_of(source).first | random() >> 32);
  }
  return stripes;
}

RoundReplay::Score replay_rounds(const RoundReplay::Options& options, uint64_t rounds) {
  std::mt19937_64 random(options.nodes);
  RoundReplay replay(options);
  std::vector<Position> sample(2000 * options.nodes);
  std::ranges::generate(sample, std::ref(random));
  replay.preload(sample, 1e6 * options.nodes);
  replay.take_score();
  for (uint64_t round = 0; round < rounds; ++round) {
    replay.run_round(round_of(round, 1500 * options.nodes, random));
  }
  return replay.take_score();
}

class Spreading : public testing::TestWithParam<Strategy> {};
INSTANTIATE_TEST_SUITE_P(Spread, Spreading,
                         testing::Values(Strategy::kGreedyTarget, Strategy::kMaxMinFit));

TEST_P(Spreading, EvenTheFirstRoundOfAHeavySourceIsBalanced) {
  for (const size_t nodes : {9, 64, 256}) {
    const RoundReplay::Score score = replay_rounds({nodes, GetParam()}, 7);
    EXPECT_LE(quantile_of(score.evenness.measured, 1), 1.25) << nodes;
    EXPECT_LE(score.worst_stored, 1.10) << nodes;
    EXPECT_LT(score.spread_cells, 0.02 * score.arrived_cells) << nodes;
  }
  EXPECT_GT(quantile_of(replay_rounds({64, GetParam(), false}, 7).evenness.measured, 1), 3);
}

TEST(Spread, ThePiecesOfSourcesThatHaveStoppedDoNotPileUp) {
  const RoundReplay::Score score = replay_rounds({32}, 150);
  EXPECT_GT(score.edits, 32 * 60);
  EXPECT_LT(score.most_tiles, 32 * 55);
}

TEST_P(Spreading, NoRowChangesItsOwnerAndNoOtherSliceMoves) {
  std::mt19937_64 random(1);
  const std::vector<NodeId> workers = first_nodes(20);
  Placement placement = Placement::even(workers, 2);
  size_t edits = 0;
  for (int round = 0; round < 300; ++round) {
    // Neighbours, and both ends of the line.
    constexpr std::array<uint32_t, 6> kSlices = {0, 1, 2, 0x7fffffff, 0x80000000, 0xffffffff};
    Forecast forecast{.entries = 100'000};
    for (const uint32_t slice : kSlices) {
      if (random() % 2 == 0) forecast.heavy.push_back({slice, random() % 16'000});
    }
    const Edits made = spread(placement, forecast, workers, GetParam());
    edits += made.size();
    placement = placement.edited(made);
    const Placement first = Placement::even(workers, 2);
    for (const Position slice : kSlices) {
      for (const Position row : {slice << 32, (slice + 1) << 32}) {
        ASSERT_EQ(placement.owner_at(row), first.owner_at(row)) << round;
      }
    }
  }
  EXPECT_GT(edits, 100);
}

TEST_P(Spreading, LeavesAloneWhatIsEvenSmallOrAlreadySpread) {
  const std::vector<NodeId> workers = first_nodes(50);
  const Placement even = Placement::even(workers, 4);
  EXPECT_TRUE(spread(even, {100'000, 0, {{7, 200}}}, workers, GetParam()).empty());
  EXPECT_TRUE(spread(even, {100, 0, {{7, 90}}}, workers, GetParam()).empty());
  const Forecast heavy{100'000, 0, {{7, 6000}, {7, 6000}}};
  EXPECT_TRUE(spread(even, heavy, workers, Strategy::kNaive).empty());
  const Placement cut = even.edited(spread(even, heavy, workers, GetParam()));
  EXPECT_GT(cut.size(), even.size() + 50);
  EXPECT_TRUE(spread(cut, heavy, workers, GetParam()).empty());
}

TEST_P(Spreading, AnOverloadedWorkerLendsJustEnoughBurstsUntilTheyEnd) {
  const std::vector<NodeId> workers = first_nodes(300);
  const Placement even = Placement::even(workers, 4);
  // Node 0 has the first slices. Slice 4 sends all the time, since two writers list it.
  Forecast forecast{300'000, 0, {{1, 90}, {2, 80}, {3, 70}, {4, 47}, {4, 48}}};
  forecast.counted.assign(300, {.stored = 9000, .arriving = 1000});
  EXPECT_TRUE(spread(even, forecast, workers, GetParam()).empty());

  forecast.counted[0].arriving = 1350;
  forecast.counted[7] = {.stored = 8000, .arriving = 1050};
  forecast.counted[8].stored = 8100;
  forecast.counted[9].stored = 8200;
  const Placement cut = even.edited(spread(even, forecast, workers, GetParam()));
  std::vector<NodeId> owners;
  for (Position slice = 1; slice <= 4; ++slice) {
    EXPECT_EQ(cut.owner_at(slice << 32), 0);
    owners.push_back(cut.owner_at((slice << 32) + 1));
  }
  EXPECT_EQ(owners, (std::vector<NodeId>{8, 9, 0, 0}));

  forecast.heavy = {{2, 10}};
  forecast.counted[0].arriving = 1000;
  const Placement later = cut.edited(spread(cut, forecast, workers, GetParam()));
  EXPECT_EQ(later.owner_at((Position{1} << 32) + 1), 0);
  EXPECT_EQ(later.owner_at((Position{2} << 32) + 1), 9);
}

}  // namespace
}  // namespace tidecp::partition

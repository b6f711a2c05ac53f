// Nonnegative factors stay so through every kind of step, and keep the promise of fit.

#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

using tensor::Entries;

class NonnegativeTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    if (tested_kind() != factors::Kind::kNonnegative) GTEST_SKIP() << "it is about that kind";
  }

  static Replay replay_of(int rank, double effort) {
    return Replay({.settings = {.rank = rank, .effort = effort},
                   .values = tensor::Values::kCount,
                   .members = GetParam()});
  }
};
INSTANTIATE_TEST_SUITE_P(Members, NonnegativeTest, testing::Values(1, 3));

bool has_negative_entry(const Replay& replay) {
  const auto negative = [](double entry) { return !(entry >= 0); };
  const factors::Rows rows = replay.rows();
  for (int mode = 0; mode < rows.modes(); ++mode) {
    const tensor::Matrix all = rows.all(mode).values;
    if (std::any_of(all.data(), all.data() + all.rows() * all.stride(), negative) ||
        std::ranges::any_of(replay.summary().scales[mode], negative))
      return true;
  }
  return false;
}

// The sources and destinations are ranges, of which the end is left out.
using Hosts = std::pair<uint64_t, uint64_t>;
Entries calls(Hosts sources, Hosts destinations, uint64_t hour, double count = 1) {
  Entries entries(4);
  for (uint64_t source = sources.first; source < sources.second; ++source) {
    for (uint64_t destination = destinations.first; destination < destinations.second;
         ++destination)
      entries.append({key(source), key(destination), key(443), key(hour)}, count);
  }
  return entries;
}

// Services overlap, and each batch is a random part of their flows. So steps point both ways.
TEST_P(NonnegativeTest, NoRoundFlushOrRefreshMakesANegativeEntry) {
  Replay replay = replay_of(6, 0.002);
  std::mt19937_64 random(1);
  for (uint64_t batch = 0; batch < 400; ++batch) {
    Entries entries(4);
    for (int flow = 0; flow < (batch == 0 ? 200'000 : 300); ++flow) {
      const uint64_t service = random() % 8;
      const uint64_t hour = batch == 0 ? random() % 8 : 7 + batch / 150;
      entries.append({key(20 * service + random() % 60), key(10 * service + random() % 40),
                      key(service % 2), key(hour)},
                     1);
    }
    replay.ingest(entries);
    ASSERT_FALSE(has_negative_entry(replay)) << batch;
    ASSERT_NEAR(fit(replay.summary()), replay.exact_fit(), 0.005) << batch;
  }
  EXPECT_GT(replay.costs().flushes.calls, 0);
  EXPECT_GT(replay.costs().sweeps.calls, 1);
  EXPECT_GE(replay.verify({.random_starts = 1, .contests = 3}).ratio(), kPromisedRatio);
}

// Signed factors would fit all three with two components that cancel.
TEST_P(NonnegativeTest, OfScansThatCrossTheStrongestGetAComponentEach) {
  Entries scans(4);
  for (uint64_t i = 1; i <= 3000; ++i) {
    scans.append({key(0), key(i), key(0), key(0)}, 1);
    scans.append({key(i), key(0), key(0), key(0)}, 1);
    if (i <= 1800) scans.append({key(0), key(0), key(i), key(0)}, 1);
  }
  for (const auto& [rank, missed] : {std::pair(2, 1800), {3, 0}}) {
    Replay replay = replay_of(rank, 0);
    replay.ingest(scans);
    EXPECT_FALSE(has_negative_entry(replay));
    EXPECT_NEAR(replay.exact_fit(), fit(missed, scans.size()), 0.002);
    EXPECT_GE(replay.verify({.random_starts = 2, .contests = 3}).ratio(), kPromisedRatio);
  }
}

// A round gives the new clients to the service's component. What that misses is mostly negative,
// at the one server in five that they leave out, and too little of it is positive to outweigh the
// weakest component.
TEST_P(NonnegativeTest, ClientsOfMostOfAServicesServersGetTheirOwnComponent) {
  Replay replay = replay_of(2, 0);
  constexpr double kWeakest = 400;
  Entries usual = calls({0, 200}, {0, 50}, 0);
  usual.append(calls({1000, 1040}, {1000, 1010}, 0));
  replay.ingest(usual);
  for (uint64_t first = 200; first < 400; first += 4) {
    replay.ingest(calls({first, first + 4}, {0, 40}, 0));
    if (first < 380) continue;
    EXPECT_GE(replay.exact_fit(), kPromisedRatio * fit(kWeakest, replay.summary().energy));
  }
}

// Two hours of small services in much noise. Those whose clients take turns among the servers, and
// thin ones, can each be held by one broad component or by several narrow ones.
Entries small_services() {
  struct Service {
    uint64_t clients, servers, tenths;
    bool take_turns;
  };
  constexpr std::array<Service, 11> kServices{{{194, 2, 9, true},
                                               {267, 3, 6},
                                               {174, 2, 9},
                                               {219, 2, 3},
                                               {1697, 2, 3, true},
                                               {623, 8, 3, true},
                                               {450, 3, 3},
                                               {93, 2, 9},
                                               {137, 3, 9, true},
                                               {24, 6, 10},
                                               {62, 10, 6}}};
  Entries flows = noise(14'000, 0, 100'000, 1);
  std::mt19937_64 random(2);
  uint64_t base = 1'000'000;
  for (const auto [clients, servers, tenths, take_turns] : kServices) {
    base += 10'000;
    for (uint64_t cell = 0; cell < 2 * clients * servers; ++cell) {
      const uint64_t hour = cell % 2;
      const uint64_t server = cell / 2 % servers;
      const uint64_t client = cell / 2 / servers;
      if ((!take_turns || server == (client + hour) % servers) && random() % 10 < tenths)
        flows.append({key(base + client), key(base + server), key(443), key(hour)}, 1);
    }
  }
  return flows;
}

// The best model explains 4,350. No exchange of one component leads there from one of 4,260.
TEST_P(NonnegativeTest, ComponentsAreMergedAndPartedTogetherIfOnlyThatGains) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    Replay replay({.settings = {.rank = 16},
                   .values = tensor::Values::kBinary,
                   .members = GetParam(),
                   .seed = seed});
    replay.ingest(small_services());
    EXPECT_GT(replay.summary().energy - residual_energy(replay.summary()), 4320) << seed;
  }
}

// A generic tensor may hold negative values, which such a model can only leave unexplained.
TEST_P(NonnegativeTest, NegativeCellsHideNoPositivePattern) {
  Replay replay = replay_of(3, 0);
  replay.ingest(calls({0, 100}, {0, 20}, 0, -3));
  EXPECT_EQ(replay.exact_fit(), 0);
  EXPECT_TRUE(live_ids(replay.summary()).empty());
  const double negative = replay.summary().energy;
  Entries positive = calls({0, 30}, {20, 25}, 0);
  positive.append(calls({100, 120}, {0, 5}, 0));
  positive.append(calls({500, 510}, {500, 505}, 0));
  replay.ingest(positive);
  EXPECT_FALSE(has_negative_entry(replay));
  EXPECT_GE(replay.exact_fit(), kPromisedRatio * fit(negative, replay.summary().energy));
}

TEST_P(NonnegativeTest, APatternThatIsTakenBackLosesItsComponent) {
  Replay replay = replay_of(3, 0);
  replay.ingest(calls({0, 100}, {0, 20}, 0));
  replay.ingest(calls({90, 150}, {15, 30}, 1));
  replay.ingest(calls({90, 150}, {15, 30}, 1, -1));
  EXPECT_FALSE(has_negative_entry(replay));
  EXPECT_EQ(live_ids(replay.summary()).size(), 1);
  EXPECT_GT(replay.exact_fit(), 0.999);
}

}  // namespace
}  // namespace tidecp::cp

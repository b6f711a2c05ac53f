#include "partition/speeds.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/team.h"

namespace tidecp::partition {
namespace {

// Machines that do noisy work by their shares, and whose cells move at once.
class Fleet {
 public:
  Fleet(std::vector<double> slowness, uint64_t seed)
      : slowness(std::move(slowness)), random_(seed) {}

  std::vector<double> shares() const { return weights.shares(nodes_); }

  // When the last is done, over the same for the best shares with no limits.
  double time_over_least() const {
    double speed = 0;
    double last = 0;
    for (size_t i = 0; i < nodes_.size(); ++i) {
      speed += 1 / slowness[i];
      last = std::max(last, shares()[i] * slowness[i]);
    }
    return last * speed / nodes_.size();
  }

  // Each stretch takes a machine of slowness 1 a tenth of a second for an even share. It shows
  // a little less than the whole difference, as on real machines.
  void work(int stretches) {
    std::lognormal_distribution<> noise(0, 0.3);
    for (int stretch = 0; stretch < stretches; ++stretch) {
      cells += growth;
      std::vector<Effort> efforts;
      std::vector<Holding> holdings;
      for (size_t i = 0; const double share : shares()) {
        const double pause = random_() % 1000 < pauses_in_1000 ? 3 : 0;
        efforts.push_back(
            {share,
             from_seconds(0.1 * share * std::pow(slowness[i++], 0.85) * noise(random_) + pause)});
        holdings.push_back({share * cells, share * cells / room, share * sealed});
      }
      if (const auto next = speeds_.note(efforts, holdings, weights)) {
        weights = *next;
        ++changes;
      }
    }
  }

  void lose_the_root() { speeds_ = Speeds(nodes_, weights); }

  std::vector<double> slowness;
  double cells = 1;  // In an even share.
  double sealed = 0;
  double growth = 0;
  double room = 1e18;
  uint64_t pauses_in_1000 = 0;
  Weights weights;
  int changes = 0;

 private:
  std::mt19937_64 random_;
  std::vector<NodeId> nodes_ = first_nodes(slowness.size());
  Speeds speeds_{nodes_, {}};
};

// Two kinds of processor, on hosts that take some of their time.
std::vector<double> mixed_machines(size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<double> slowness(count);
  for (double& one : slowness) one = (random() % 3 == 0 ? 2 : 1) * (random() % 8 == 0 ? 2 : 1);
  slowness[random() % count] = 4;
  return slowness;
}

constexpr double kGrowthInLoad = 200'000;

TEST(Speeds, EqualMachinesKeepEvenSharesThroughNoiseAndPauses) {
  for (const size_t count : {2, 3, 9, 48, 1000}) {
    for (uint64_t seed = 0; seed < 5; ++seed) {
      Fleet fleet(std::vector(count, 1.0), seed);
      fleet.growth = kGrowthInLoad;
      fleet.pauses_in_1000 = 1;
      fleet.work(count < 1000 ? 2000 : 200);
      EXPECT_EQ(fleet.changes, 0) << count << " machines, seed " << seed;
    }
  }
}

TEST(Speeds, ALoadSettlesEarlyNearTheBestShares) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Fleet fleet(mixed_machines(48, seed), seed);
    ASSERT_GT(fleet.time_over_least(), 2.5);
    fleet.growth = kGrowthInLoad;
    fleet.work(50);
    EXPECT_LT(fleet.time_over_least(), 1.7) << seed;
    fleet.work(1000);
    EXPECT_LT(fleet.time_over_least(), 1.25) << seed;
    const int changes = fleet.changes;
    EXPECT_LE(changes, 5) << seed;
    fleet.lose_the_root();
    fleet.work(1000);
    EXPECT_LE(fleet.changes, changes + 1) << seed;
  }
}

TEST(Speeds, ALargeShareMovesOnlyOnceWaitingHasCostAsMuch) {
  Fleet fleet({1, 1, 1, 1, 1}, 1);
  fleet.cells = fleet.sealed = 600e6;
  for (int spell = 0; spell < 20; ++spell) {
    fleet.slowness[spell % 5] = 3;
    fleet.work(100);
    fleet.slowness[spell % 5] = 1;
  }
  EXPECT_EQ(fleet.changes, 0);
  fleet.slowness[2] = 3;
  fleet.work(5000);
  EXPECT_LT(fleet.time_over_least(), 1.3);
}

TEST(Speeds, SharesAreEvenAgainOnceASlowMachineHasRecovered) {
  for (const size_t count : {2, 3, 48}) {
    Fleet fleet(std::vector(count, 1.0), count);
    fleet.cells = 10e6;
    fleet.slowness[0] = 30;
    fleet.work(300);
    EXPECT_LT(fleet.shares()[0], count == 2 ? 0.51 : 0.2);
    fleet.slowness[0] = 1;
    fleet.work(1000);
    EXPECT_EQ(fleet.weights, Weights()) << count;
  }
}

TEST(Speeds, NoMachineIsFilledFurtherThanEvenSharesWouldFillIt) {
  Fleet fleet({1, 1, 4, 4}, 1);
  fleet.growth = kGrowthInLoad;
  fleet.room = 1000 * kGrowthInLoad;
  for (int stretch = 0; stretch < 1000; ++stretch) {
    fleet.work(1);
    const double most = std::ranges::max(fleet.shares());
    ASSERT_LE(most, std::max(0.92 * fleet.room / fleet.cells, 1.02)) << stretch;
    if (stretch == 400) EXPECT_GT(most, 1.4);
  }
}

TEST(Weights, NoSurvivorOfFastNodesGetsMoreThanTheMostShare) {
  const Weights weights{{{0, 25}, {1, 25}, {2, 150}, {3, 150}, {4, 150}}};
  const std::vector<double> shares = weights.shares(std::vector<NodeId>{0, 1, 4});
  EXPECT_DOUBLE_EQ(shares[0], 0.75);
  EXPECT_DOUBLE_EQ(shares[1], 0.75);
  EXPECT_DOUBLE_EQ(shares[2], 1.5);
}

}  // namespace
}  // namespace tidecp::partition

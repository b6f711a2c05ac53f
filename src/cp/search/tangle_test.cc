#include "cp/search/tangle.h"

#include "cp/fixtures_test.h"
#include "cp/search/search.h"

namespace tidecp::cp {
namespace {

constexpr int kRank = 8;
constexpr uint64_t kHours = 7;
constexpr double kAttackers = 100;
constexpr double kScannedPorts = 40;

// One server has new attackers each hour, and a scanner tries new ports on it. Eight plain
// components hold the attacks and one hour of the scan. Some that cancel hold all of the scan.
tensor::Entries one_site() {
  tensor::Entries flows(4);
  for (uint64_t hour = 0; hour < kHours; ++hour) {
    for (uint64_t i = 0; i < kAttackers; ++i) {
      flows.append({key(1000 + 100 * hour + i), key(1), key(22), key(hour)}, 1);
      if (i < kScannedPorts)
        flows.append({key(2), key(1), key(1000 + 100 * hour + i), key(hour)}, 1);
    }
  }
  return flows;
}

// A search by one member, which has held contests until it has a plain local optimum.
class Searching {
 public:
  Searching(const tensor::Entries& flows, uint64_t seed)
      : als(context_, tensor::Cells::of(flows, tensor::Values::kCount)),
        search(als, als.zeros(kRank), seed) {
    for (int contests = 0; contests < kRank; ++contests) search.try_scouts(Search::Seeds::kUsual);
  }

  double explained() { return als.energy() - als.residual_energy(search.best()); }

 private:
  SoloTeam team_;
  const partition::Placement placement_ = partition::Placement::even(team_.members(), 1);
  const Context context_{team_, placement_, {.rank = kRank}};

 public:
  Als als;
  Search search;
};

TEST(Tangle, AScanRidesOnAFamilyWithNoRandomStart) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Searching it(one_site(), seed);
    ASSERT_NEAR(it.explained(), kHours * kAttackers + kScannedPorts, 1);
    EXPECT_TRUE(is_crowded(it.search.best().grams));
    it.search.try_ride();
    // Tying the family costs it one hour.
    EXPECT_GT(it.explained(), 0.99 * (it.als.energy() - kAttackers)) << seed;
    EXPECT_GT(inflation(it.search.best().grams), 3);
  }
}

TEST(Tangle, ComponentsThatShareNoHostHaveNoRide) {
  tensor::Entries flows(4);
  for (int pattern = 0; pattern < kRank; ++pattern) flows.append(block(pattern, 0));
  Searching it(flows, 1);
  EXPECT_FALSE(is_crowded(it.search.best().grams));
  EXPECT_FALSE(ride_on(it.search.best().grams, 1));
}

// The first components form groups of this size, whose columns of hosts have a cosine of 0.7.
PerMode grams_with_groups(int components, int group) {
  Small hosts = Small::Identity(32, 32);
  for (int first = 0; first < components; first += group)
    hosts.block(first, first, group, group).setConstant(0.7).diagonal().setOnes();
  return {hosts, hosts, Small::Identity(32, 32), Small::Identity(32, 32)};
}

TEST(Tangle, ComponentsThatShareServicesAreACrowdEvenBesideManyOthers) {
  EXPECT_TRUE(is_crowded(grams_with_groups(15, 5)));
  EXPECT_FALSE(is_crowded(grams_with_groups(5, 5)));
  EXPECT_FALSE(is_crowded(grams_with_groups(32, 2)));
}

class TangleTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, TangleTest, testing::Values(1, 3));

// With no free effort, the tensor is treated as one of any size.
TEST_P(TangleTest, ARideIsTakenWhileItPaysAndLeftAfterwards) {
  if (tested_kind() != factors::Kind::kSigned) GTEST_SKIP() << "its components cancel";
  Replay replay({.settings = {.rank = kRank, .effort = 0},
                 .values = tensor::Values::kBinary,
                 .members = GetParam()});
  const auto inflated = [&] { return inflation(unflattened(replay.summary().grams, kRank)); };
  tensor::Entries flows = noise(3000, 0, 100'000, 1);
  flows.append(one_site());
  replay.ingest(flows);
  EXPECT_GT(inflated(), 3);
  EXPECT_GT(replay.verify({}).ratio(), kPromisedRatio);

  // Each of these patterns is worth less than a member of the family, but all of them are worth
  // more.
  flows = noise(3000, 1, 100'000, 2);
  for (uint64_t i = 0; i < kRank * 160; ++i) {
    flows.append({key(200'000 + i), key(1), key(100 + i % kRank), key(10 + i % kRank)}, 1);
  }
  replay.ingest(flows);
  EXPECT_LT(inflated(), 1.1);
  EXPECT_GT(replay.verify({}).ratio(), kPromisedRatio);
}

}  // namespace
}  // namespace tidecp::cp

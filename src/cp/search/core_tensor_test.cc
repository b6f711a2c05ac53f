#include "cp/fixtures_test.h"
#include "cp/search/lift.h"

namespace tidecp::cp {
namespace {

constexpr uint64_t kClients = 4000;
constexpr uint64_t kHours = 6;
constexpr CoreSize kSize{.work = 20'000, .label_work = 4, .mode_labels = 3000};

// A service with many light sources, a scan with many light destinations, and noise.
tensor::Entries flows() {
  tensor::Entries entries(4);
  for (uint64_t hour = 0; hour < kHours; ++hour) {
    entries.append(noise(10'000, hour, 30'000, hour));
    for (uint64_t host = 100'000; host < 100'000 + kClients; ++host) {
      for (uint64_t server = 0; server < 4; ++server)
        entries.append({key(host), key(1'000'000 + server), key(2000), key(hour)}, 1);
      entries.append({key(2'000'000), key(host), key(2001), key(hour)}, 1);
    }
  }
  return entries;
}

class CoreTensorTest : public testing::TestWithParam<size_t> {
 protected:
  // Calls the check on every member, with a model of these entries.
  static void with_model(const tensor::Entries& entries, int rank,
                         absl::FunctionRef<void(const Als&, const Factors&)> check) {
    Replay replay(setup(rank, GetParam()));
    replay.ingest(entries);
    const auto placement = partition::Placement::even(first_nodes(GetParam()), 1);
    study::run_team(GetParam(), [&](Team& team) {
      const Replay::Member& member = replay.members()[team.seat()];
      const Als als({team, placement, {.rank = rank, .factors = tested_kind()}},
                    member.store.cells());
      Factors model = als.warm_start(member.model);
      als.sweep(model);
      check(als, model);
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Members, CoreTensorTest, testing::Values(1, 3));

TEST_P(CoreTensorTest, HasItsSizeAndKeepsEachPatternsEnergy) {
  with_model(flows(), 2, [](const Als& als, const Factors& model) {
    Lift core(als, kSize, 1);
    Factors small = core.shrunk(model);
    if (!als.layout().team().is_root()) return;
    const tensor::Cells& cells = core.als().layout().cells();
    EXPECT_NEAR(kSize.work_of(cells.pieces(), cells.label_count()) / kSize.work, 1, 0.15);
    core.als().sweep(small);
    const Eigen::VectorXd energies = hadamard(small.grams).diagonal();
    EXPECT_NEAR(energies.maxCoeff() / (4 * kClients * kHours), 1, 0.01);
    EXPECT_NEAR(energies.minCoeff() / (kClients * kHours), 1, 0.01);
  });
}

TEST_P(CoreTensorTest, ALiftGivesTheLabelsThatWereLeftOutTheirRows) {
  with_model(flows(), 2, [](const Als& als, const Factors& model) {
    Lift core(als, kSize, 1);
    const Factors found = core.shrunk(model);
    const Factors nothing = als.zeros(2);
    Factors lifted = core.lifted(nothing, core.shrunk(nothing), found);
    als.solve_every_host(lifted);
    als.sweep_every_label(lifted);
    EXPECT_NEAR(als.fit(lifted), als.fit(model), 1e-4);
  });
}

TEST_P(CoreTensorTest, AHugeCountCrowdsNoPatternOut) {
  tensor::Entries entries = flows();
  entries.append({key(7), key(7), key(7), key(0)}, 1e12);
  with_model(entries, 3, [](const Als& als, const Factors& model) {
    Lift core(als, kSize, 1);
    Factors small = core.shrunk(model);
    if (!als.layout().team().is_root()) return;
    core.als().sweep(small);
    EXPECT_NEAR(hadamard(small.grams).diagonal().minCoeff() / (kClients * kHours), 1, 0.05);
  });
}

// One block with a few holes, in which both ends are light.
tensor::Cells square(uint64_t side) {
  tensor::Entries entries(4);
  for (uint64_t i = 0; i < side * side; ++i) {
    if (mix(i) % 32 > 0) entries.append({key(i / side), key(i % side), key(0), key(0)}, 1);
  }
  return tensor::Cells::of(entries, tensor::Values::kBinary);
}

// Each cell of the sample from which the size is foreseen stands for more than the whole core.
TEST(CoreOfAHugeTensor, HasItsSizeForEverySeed) {
  const tensor::Cells cells = square(1500);
  SoloTeam team;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const CoreTensor core(team, 4, cells, {.work = 1000, .mode_labels = 3000}, seed);
    EXPECT_NEAR(core.cells().pieces(), 1000, 200) << seed;
  }
}

// With n hosts at each end, the grain is 1 / n of the energy.
TEST(CoreOfAHugeTensor, FollowsTheGrainBetweenItsLeastAndItsMostWork) {
  const tensor::Cells cells = square(1500);
  SoloTeam team;
  for (const auto [hosts, expected] : {std::pair(10, 50), {70, 70}, {120, 120}, {300, 141}}) {
    const double grain = cells.energy() / hosts;
    const CoreSize size{.work = 10'000,
                        .mode_labels = 3000,
                        .most_work = 20'000,
                        .wanted_grain = grain,
                        .least_work = 2500,
                        .ample_grain = grain};
    const CoreTensor core(team, 4, cells, size, 1);
    EXPECT_NEAR(cells.energy() / core.grain() / expected, 1, 0.15) << hosts;
  }
}

}  // namespace
}  // namespace tidecp::cp

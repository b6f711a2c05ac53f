// Tensors whose cores cannot show what matters. Each is judged by the patterns that were planted.

#include "cp/fixtures_test.h"
#include "cp/search/core_tensor.h"
#include "cp/search/debt.h"
#include "cp/search/plan.h"
#include "cp/search/tangle.h"
#include "cp/search_policy.h"

namespace tidecp::cp {
namespace {

using tensor::Entries;

constexpr uint64_t kHours = 100;
constexpr uint64_t kClients = 80;
constexpr uint64_t kServers = 40;
constexpr uint64_t kPatternCells = 900;
constexpr int kRank = 16;

// With the least memory a core has 20,000 cells, and its grain is then 7% of the service.
constexpr double kLeastMemory = 1e3;

// Each client calls three quarters of the servers.
Entries busy_service(uint64_t first_hour, uint64_t end_hour) {
  Entries flows(4);
  for (uint64_t i = first_hour * kClients * kServers; i < end_hour * kClients * kServers; ++i) {
    if (mix(i) % 4 == 0) continue;
    flows.append(
        {key(i % kClients), key(i / kClients % kServers), key(0), key(i / kClients / kServers)}, 1);
  }
  return flows;
}

// A sweep, a flood or a community, with hosts of its own.
Entries pattern(uint64_t number, uint64_t hour) {
  const uint64_t sources = std::array<uint64_t, 3>{1, kPatternCells, 30}[number % 3];
  const uint64_t first = 10'000 * (number + 1);
  Entries flows(4);
  for (uint64_t i = 0; i < kPatternCells; ++i)
    flows.append({key(first + i % sources), key(first + i / sources), key(first), key(hour)}, 1);
  return flows;
}

// Of the model that has the service at its mean, and a component for each pattern.
double planted_fit(const Summary& summary, uint64_t hours, uint64_t patterns) {
  const double service = summary.energy - patterns * kPatternCells;
  return fit(service - service * service / (hours * kClients * kServers), summary.energy);
}

Replay replay_of(size_t members) {
  return Replay({.settings = {.rank = kRank, .effort = 0, .search_bytes = kLeastMemory},
                 .values = tensor::Values::kBinary,
                 .members = members});
}

class CoarseCore : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, CoarseCore, testing::Values(1, 3, 40));

TEST_P(CoarseCore, PatternsBesideABusyServiceGetComponents) {
  Entries flows = busy_service(0, kHours);
  for (uint64_t number = 0; number + 1 < kRank; ++number) flows.append(pattern(number, 6 * number));
  Replay replay = replay_of(GetParam());
  replay.ingest(flows);
  EXPECT_GT(replay.exact_fit(), 0.995 * planted_fit(replay.summary(), kHours, kRank - 1));
}

// Each sweep meets a flood and a port scan in one cell, and two components can hold all three.
TEST(CoarseCores, ScansThatCrossBesideABusyServiceShareComponents) {
  if (tested_kind() == factors::Kind::kNonnegative) GTEST_SKIP();
  constexpr uint64_t kGroups = (kRank - 2) / 2;
  Entries flows = busy_service(0, kHours);
  for (uint64_t i = 0; i < 3 * kGroups * kPatternCells; ++i) {
    const uint64_t group = i % kGroups;
    std::array cell{key(5000 + group), key(5000 + group), key(5000 + group), key(group)};
    cell[i / kGroups % 3] = key(10'000 + i);
    flows.append(cell, 1);
  }
  Replay replay = replay_of(3);
  replay.ingest(flows);
  EXPECT_GE(replay.exact_fit(),
            kPromisedRatio * planted_fit(replay.summary(), kHours, 3 * kGroups));
}

TEST(CoarseCores, NoCheckClearsPatternsThatComeOneByOne) {
  for (const size_t members : {1, 3}) {
    Replay replay = replay_of(members);
    replay.ingest(busy_service(0, kHours));
    for (uint64_t number = 0; number + 1 < kRank; ++number) {
      replay.ingest(pattern(number, 6 * number));
      EXPECT_GE(replay.exact_fit(),
                kPromisedRatio * planted_fit(replay.summary(), kHours, number + 1))
          << number;
    }
  }
}

// One member's model of the service, after these changes.
class CoarseCheck : public testing::Test {
 protected:
  CoarseCheck() { replay_.ingest(busy_service(0, kHours)); }

  Model checked_after(const Entries& changes, const SearchPolicy& policy) {
    replay_.round(changes);
    const Context context{
        team_,
        placement_,
        {.rank = kRank, .search_bytes = kLeastMemory, .factors = tested_kind(), .search = &policy}};
    return with_check(member_.model, check_model(context, member_.model, member_.store.cells(),
                                                 member_.recent.back(), 1));
  }

  Replay replay_ = replay_of(1);
  Replay::Member& member_ = replay_.members()[0];
  SoloTeam team_;
  const partition::Placement placement_ = partition::Placement::even(team_.members(), 1);
};

// A new team does not know that the last core was coarse.
TEST_F(CoarseCheck, ALookClearsNothingAndCallsForARefresh) {
  member_.model = regroup(member_.model, Legacy::of(member_.model));
  call_for_sweep(member_.model.summary);
  const Model model = checked_after(busy_service(kHours, kHours + 1), kSearchPolicy);
  EXPECT_EQ(need(model.summary), Need::kRefreshNow);
  EXPECT_EQ(model.watch->refresh, Urgency::kPressing);
  EXPECT_EQ(model.watch->figures.looked.changed, member_.model.watch->figures.looked.changed);
}

TEST_F(CoarseCheck, AProbeOwesWhatItsCoreMayHaveMissed) {
  member_.model.summary.accounts.sweep_after *= 100;  // So that only the probe decides.
  Entries changes(4);
  for (uint64_t number = 0; number + 1 < kRank; ++number)
    changes.append(pattern(3 * number + 2, kHours));
  const SearchPolicy tiny_cores{.core = {.least_work = 100}};
  EXPECT_EQ(need(checked_after(changes, tiny_cores).summary), Need::kRefreshNow);
}

// Release 0.8.0 set only the first bit.
TEST_F(CoarseCheck, OnlyASearchAsOfNewCellsOpensTheGateOnAModelOfTheLastRelease) {
  Accounts& accounts = member_.model.summary.accounts;
  accounts.swept.doubts = accounts.now.doubts | Accounts::kSearchedSince050;
  EXPECT_EQ(need(replay_.summary()), Need::kRefreshNow);
  EXPECT_FALSE(can_check(member_.model));
  EXPECT_FALSE(is_inherited(replay_.summary()));
  EXPECT_EQ(effort_for({.rank = kRank}, replay_.summary(), 1e9).growth, 1);
  refresh_now(replay_);
  EXPECT_EQ(need(replay_.summary()), Need::kNothing);
}

// Each cell of such a pair is under the grain, and all of them together are far above it.
TEST(CoarseCores, HoldNoPairOfLightHostsThatOutweighsTheGrain) {
  Entries flows(4);
  for (uint64_t i = 0; i < 3000 * kHours; ++i)
    flows.append({key(i / kHours), key(i / kHours), key(443 + i % 2), key(i % kHours)}, 1);
  SoloTeam team;
  const CoreTensor core(team, 4, tensor::Cells::of(flows, tensor::Values::kBinary),
                        {.work = 20'000, .label_work = 8, .mode_labels = 3000}, 1);
  ASSERT_GT(core.grain(), 2 * kHours);
  std::map<tensor::Index, double> pairs;
  const tensor::Cells cells = core.cells();
  for (const auto& run : cells.runs())
    run->for_each([&](const tensor::Piece& it) { pairs[it.cell[0]] += it.after * it.after; });
  for (const auto& [source, energy] : pairs) EXPECT_LT(energy, core.grain());
}

// Hardly any of the pairs is kept, so the port's slice lacks most of its energy.
TEST(CoarseCores, ACommunityDoesNotMakeUpForLightPairsOnItsPort) {
  Entries flows(4);
  for (uint64_t i = 0; i < 200'000; ++i) flows.append({key(i), key(i), key(443), key(0)}, 1);
  for (uint64_t i = 0; i < 40'000; ++i)
    flows.append({key(300'000 + i % 200), key(300'000 + i / 200), key(443), key(0)}, 1);
  SoloTeam team;
  const CoreTensor core(team, 4, tensor::Cells::of(flows, tensor::Values::kBinary),
                        {.work = 1e6, .label_work = 8, .mode_labels = 500}, 1);
  EXPECT_NEAR(core.cells().energy() / 40'000, 1, 0.4);
}

// The components of one service with holes all share its hosts.
TEST(CrowdedModel, OwesAnAllowanceForTwoPercentOfGrowth) {
  const auto flows_of = [](uint64_t hour) {
    Entries flows(4);
    for (uint64_t i = 0; i < 4000; ++i) {
      if (mix(hour * 24 + i % 24) % 8 > 0)
        flows.append({key(i / 24 * 4 + i % 4), key(i % 24 / 4), key(0), key(hour)}, 1);
    }
    return flows;
  };
  const Settings settings{.rank = 12, .effort = 0, .factors = tested_kind()};
  Replay replay({.settings = settings, .values = tensor::Values::kBinary});
  for (uint64_t hour = 0; hour < 30; ++hour) replay.load(flows_of(hour));
  refresh_now(replay);
  ASSERT_TRUE(is_crowded(unflattened(replay.summary().grams, settings.rank)));
  Summary summary = replay.summary();
  summary.accounts.now.changed += 0.021 * summary.energy;
  const Debt debt(settings, summary, *replay.members()[0].model.watch, tensor::Values::kBinary);
  EXPECT_GE(debt.energy() - debt.of_rivals(), allowance(summary));

  // Far less growth will do if the model explains none of it, whatever the last searches gained.
  summary = replay.summary();
  Watch calm = *replay.members()[0].model.watch;
  calm.figures.pace = 0;
  summary.accounts.now.changed += 2 * allowance(summary);
  const Debt later(settings, summary, calm, tensor::Values::kBinary);
  const double if_explained = later.energy();
  summary.accounts.now.unexplained += 2 * allowance(summary);
  EXPECT_LT(if_explained, allowance(summary));
  EXPECT_GE(later.energy(), allowance(summary));
}

}  // namespace
}  // namespace tidecp::cp

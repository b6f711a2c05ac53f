#include "cp/search/improve.h"

#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "cp/fixtures_test.h"
#include "cp/search/debt.h"
#include "cp/search_policy.h"

namespace tidecp::cp {
namespace {

// What follows `start` in each line that is logged during the call. Only the log shows what work a
// search has left out.
std::vector<std::string> logged(std::string_view start, absl::FunctionRef<void()> call) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(10'000);
  const auto usual = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sink));
  spdlog::default_logger()->set_level(spdlog::level::debug);
  call();
  spdlog::set_default_logger(usual);
  std::vector<std::string> rests;
  for (const auto& line : sink->last_raw()) {
    const std::string_view text(line.payload.data(), line.payload.size());
    if (text.starts_with(start)) rests.emplace_back(text.substr(start.size()));
  }
  return rests;
}

class Alone {
 public:
  Alone(const tensor::Entries& flows, tensor::Values values, Settings settings)
      : cells_(tensor::Cells::of(flows, values)), als({team_, placement_, settings}, cells_) {}

 private:
  SoloTeam team_;
  const partition::Placement placement_;
  const tensor::Cells cells_;

 public:
  Als als;
  Factors model = als.zeros(als.settings().rank);
};

// Every cell has a source of its own, so a core is a small sample of them.
tensor::Entries floods(uint64_t victims) {
  tensor::Entries flows(4);
  for (uint64_t i = 0; i < 30'000; ++i)
    flows.append({key(i), key(i % victims), key(i % victims), key(0)}, 1 + i % 5);
  return flows;
}

TEST(Improve, FitsFloodsWithNextToNoMemory) {
  for (const size_t members : {1, 3}) {
    Replay replay({.settings = {.rank = 4, .search_bytes = 1e3}, .members = members});
    replay.ingest(floods(4));
    EXPECT_GT(replay.exact_fit(), 0.999);
  }
}

TEST(Improve, SearchesACoreThatFitsTheMemory) {
  const SearchPolicy search{.core = {.labels_of_a_search = 30'000}};  // So only memory limits it.
  const CorePolicy& policy = search.core;
  for (const double work : {1.0, 50'000.0, 150'000.0}) {
    Alone it(floods(4), tensor::Values::kLog1p,
             {.rank = 4, .search_bytes = work * policy.bytes, .search = &search});
    const auto cores = logged("a core of ", [&] { improve(it.als, it.model, {.growth = 1}, 1); });
    ASSERT_FALSE(cores.empty()) << work;
    for (const std::string& core : cores) {
      const double cells = std::stod(core);
      EXPECT_NEAR(policy.work_of(cells, cells, 4) / std::max(work, policy.least_work), 1, 0.15);
    }
  }
}

// Each is a square block with hosts of its own, and a little weaker than the last.
tensor::Entries communities(uint64_t count) {
  tensor::Entries flows(4);
  for (uint64_t number = 0; number < count; ++number) {
    const auto side = static_cast<uint64_t>(200 * std::pow(0.97, number));
    for (uint64_t i = 0; i < side * side; ++i)
      flows.append({key(1000 * number + i % side), key(1000 * number + i / side), key(0), key(0)},
                   1);
  }
  return flows;
}

// The core keeps about ten hosts at each end of a community, and so ranks them wrongly.
TEST(Improve, AllCellsRankThePatternsOfANoisyCoreInOneLift) {
  constexpr int kRank = 16;
  const SearchPolicy search{.core = {.work = 25'000, .most_finer = 1}};
  const tensor::Entries flows = communities(40);
  const double best = fit(flows.size() - communities(kRank).size(), flows.size());
  size_t lifts = 0;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Alone it(flows, tensor::Values::kBinary, {.rank = kRank, .search = &search});
    const auto lines = logged("", [&] { improve(it.als, it.model, {.growth = 1}, seed); });
    lifts += std::ranges::count_if(lines, [](const std::string& line) {
      return line.starts_with("a core of") || line.starts_with("scouts on all cells");
    });
    EXPECT_GT(it.als.fit(it.model), 0.995 * best) << seed;
  }
  EXPECT_LE(lifts, 6 * 3);  // A core with reserves logs both lines.
}

// The holes of the service and the core's weights make many light patterns that are mere chance.
TEST(Improve, ACoarseCoreListsNoPatternUnderItsGrain) {
  tensor::Entries flows(4);
  for (uint64_t i = 0; i < 300'000; ++i) {
    if (mix(i) % 4 > 0) flows.append({key(i % 80), key(i / 80 % 40), key(0), key(i / 3200)}, 1);
  }
  Alone it(flows, tensor::Values::kBinary, {.rank = 8, .search_bytes = 1e3});
  improve(it.als, it.model, {.growth = 1}, 1);
  const auto listed =
      logged("an inventory has ", [&] { improve(it.als, it.model, {.growth = 1}, 2); });
  ASSERT_FALSE(listed.empty());
  for (const std::string& patterns : listed) EXPECT_EQ(std::stoi(patterns), 0);
}

// Two components that cancel fit three scans that cross, but ALS only creeps there.
TEST(Improve, DearSweepsStopEarlyAndReportWhatIsLeft) {
  tensor::Entries flows(4);
  for (uint64_t i = 0; i < 3000; ++i) {
    flows.append({key(0), key(i), key(0), key(0)}, 1);
    flows.append({key(i), key(0), key(0), key(0)}, 1);
    flows.append({key(0), key(0), key(i), key(0)}, 1);
  }
  flows.append(noise(9000, 1, 100'000, 1));
  const auto settled = [&](double dear_sweep) {
    const SearchPolicy search{.effort = {.worth_a_longer_run = 0.02, .dear_sweep = dear_sweep}};
    Alone it(flows, tensor::Values::kBinary, {.rank = 2, .search = &search});
    for (int mode = 0; mode < 4; ++mode) {
      const std::span<const Key> keys = it.als.layout().keys(mode);
      tensor::Matrix& rows = it.model.rows.own[mode];
      for (size_t i = 0; i < keys.size(); ++i) {
        rows(i, 0) = keys[i] == key(0) ? 1 : mode < kTime ? 0.005F : 0;
        rows(i, 1) = keys[i] == key(0) ? -1 : 0;
      }
    }
    it.model = it.als.factors(it.model.rows);
    it.als.sweep(it.model);
    const double undone = settle(it.als, it.model, HUGE_VAL);
    return std::pair(it.als.cost(it.model), undone);
  };
  const auto [least_cost, none] = settled(HUGE_VAL);
  const auto [cost, undone] = settled(0);
  EXPECT_EQ(none, 0);
  EXPECT_GT(cost, least_cost);
  EXPECT_GE(undone, cost - least_cost);
}

TEST(Improve, WhatIsLeftUndoneIsOwedAndCallsForARefresh) {
  Replay replay({.settings = {.rank = 4, .effort = 0}});
  replay.ingest(communities(8));
  const Summary& summary = replay.summary();
  Watch watch = *replay.members()[0].model.watch;
  const Settings settings{.rank = 4};
  const Debt debt(settings, summary, watch, tensor::Values::kLog1p);
  const double before = debt.energy();
  ASSERT_FALSE(debt.sweep_pays());
  watch.figures.swept -= debt.change_that_owes(0.3 * allowance(summary));
  EXPECT_GE(debt.energy() - before, 0.299 * allowance(summary));
  EXPECT_TRUE(debt.sweep_pays());
}

TEST(Improve, FewerScoutsGoOutTogetherIfTheirRowsDoNotFitTheMemory) {
  const SearchPolicy search{.core = {.work = 1000, .most_finer = 1}};
  for (const auto [bytes, fewest, most] : {std::tuple(1e9, 17, 32), {1e3, 1, 16}}) {
    Alone it(floods(100), tensor::Values::kLog1p, {.search_bytes = bytes, .search = &search});
    const auto parties = logged("scouts on all cells: ", [&] { improve(it.als, it.model, {}, 1); });
    ASSERT_FALSE(parties.empty());
    for (const std::string& party : parties) {
      EXPECT_GE(std::stoi(party), fewest);
      EXPECT_LE(std::stoi(party), most);
    }
  }
}

// A small core takes another of these near ties for the best each time.
TEST(Improve, ALeadOnACoreIsJudgedOnAllCells) {
  tensor::Entries flows(4);
  for (uint64_t victim = 0; victim < 12; ++victim) {
    for (uint64_t i = 0; i < (victim < 2 ? 3000 : 2850); ++i)
      flows.append({key(10'000 * victim + i), key(victim), key(victim), key(0)}, 1);
  }
  Alone it(flows, tensor::Values::kBinary, {.rank = 2, .search_bytes = 1e3});
  double held = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const double gain = improve(it.als, it.model, {.growth = 1}, seed).gain;
    it.als.measure(it.model);
    const double before = std::exchange(held, it.als.energy() - it.als.residual_energy(it.model));
    EXPECT_NEAR(gain, held - before, 1) << seed;
    EXPECT_GT(gain, -1) << seed;
  }
  EXPECT_NEAR(held, 6000, 1);
}

// Twelve like services at rank 8 leave out decisive patterns for good.
TEST(Improve, ASteadyStreamGetsOnlyTheTriesThatItsGrowthEarns) {
  tensor::Entries flows(4);
  for (uint64_t hour = 0; hour < 8; ++hour) {
    for (uint64_t service = 0; service < 12; ++service) flows.append(block(service, hour));
  }
  SearchPolicy policy;
  policy.effort.starts.for_growth = policy.effort.twins.for_growth = 0;
  Alone it(flows, tensor::Values::kBinary, {.rank = 8, .search = &policy});
  uint64_t seed = 0;
  const auto rounds_of_tries = [&](Effort effort) {
    return logged("other starts", [&] { improve(it.als, it.model, effort, ++seed); }).size();
  };
  EXPECT_GT(rounds_of_tries({.growth = 1}), 0);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(rounds_of_tries({.growth = 0.02}), 0) << i;
  EXPECT_GT(rounds_of_tries({.growth = 0.02, .sudden = 300}), 0);
}

// Two groups of three crossing scans hold all six components, and could do with four.
TEST(Improve, ColumnsThatAFoldFreesGoToPatternsTooWeakForAnInventory) {
  constexpr uint64_t kScan = 1000;
  constexpr uint64_t kService = 288;
  tensor::Entries flows(4);
  for (uint64_t i = 0; i < 6 * kScan; ++i) {
    const Key crossing = key(50'000 + i % 2);
    std::array cell{crossing, crossing, crossing, key(0)};
    cell[i % 3] = key(100'000 + i);
    flows.append(cell, 1);
  }
  for (uint64_t hour = 0; hour < 8; ++hour) {
    for (uint64_t service = 0; service < 12; ++service) flows.append(block(service, hour));
  }
  Alone it(flows, tensor::Values::kBinary, {.rank = 6});
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Search search(it.als, it.model, seed);
    search.grow(3);
    ASSERT_NEAR(it.als.energy() - it.als.residual_energy(search.best()), 6 * kScan, 10) << seed;
    EXPECT_GT(search.try_folds(), 1.5 * kService) << seed;
  }
}

TEST(Improve, ABarrenInventoryStandsUntilProbesHaveFoundAPatternThatItWouldList) {
  tensor::Entries flows(4);
  for (uint64_t i = 0; i < 400UL * 120; ++i)
    flows.append({key(i / 12), key(i / 120 * 3 + i % 3), key(443), key(i % 4)}, 1);
  Replay replay({.settings = {.rank = 8, .effort = 0}, .values = tensor::Values::kBinary});
  replay.ingest(flows);
  Summary summary = replay.summary();
  Watch watch = *replay.members()[0].model.watch;
  const Settings settings{.rank = 8};
  const auto stands = [&] {
    return Debt(settings, summary, watch, tensor::Values::kBinary).unlisted().has_value();
  };
  watch.figures.probes = {.through = summary.accounts.now, .suspects = {.energies = {2}}};
  EXPECT_TRUE(stands());
  watch.figures.probes->suspects.energies = {60};
  EXPECT_FALSE(stands());
  watch.figures.probes->suspects.energies = {2};
  summary.accounts.now.changed += 0.01 * summary.energy;  // No probe has seen this.
  EXPECT_FALSE(stands());
}

}  // namespace
}  // namespace tidecp::cp

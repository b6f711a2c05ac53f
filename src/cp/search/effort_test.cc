#include "cp/search/effort.h"

#include "cp/fixtures_test.h"
#include "cp/search_policy.h"

namespace tidecp::cp {
namespace {

// The sweeps of a search of floods. By default every cell has a source of its own.
double sweeps_with(double search_bytes, uint64_t sources = 600) {
  tensor::Entries floods(4);
  for (uint64_t i = 0; i < 600; ++i)
    floods.append({key(i % sources), key(i % 6), key(0), key(0)}, 1 + i % 5);
  tensor::CellStore store(4, tensor::Values::kCount);
  store.apply(floods);
  double sweeps = 0;
  study::run_team(1, [&](Team& team) {
    const partition::Placement placement;
    Als als({team, placement, {.rank = 4, .search_bytes = search_bytes}}, store.cells());
    Search search(als, als.random(4, 1), 1);
    std::vector<MoveBudget> budgets;
    improve(als, search, {.sweeps = 500, .small = true}, budgets);
    sweeps = als.sweeps();
  });
  return sweeps;
}

TEST(Effort, TheWidestMovesAreLeftOutIfTheirRowsDoNotFitTheMemory) {
  const double unlimited = sweeps_with(Settings().search_bytes);
  EXPECT_EQ(sweeps_with(1e6), unlimited);
  EXPECT_LT(sweeps_with(1e4), unlimited);
}

TEST(Effort, TheWidestMovesMustFitTheMemoryHoweverManyTheCells) {
  const double unlimited = sweeps_with(Settings().search_bytes, 101);
  EXPECT_EQ(sweeps_with(1e6, 101), unlimited);
  EXPECT_LT(sweeps_with(1e3, 101), unlimited);
}

// The sweeps of twenty searches, each after 2% of growth, of twelve like services at rank 8.
int sweeps_of_a_steady_stream(const SearchPolicy& policy) {
  tensor::CellStore store(4, tensor::Values::kBinary);
  for (uint64_t hour = 0; hour < 8; ++hour) {
    for (uint64_t service = 0; service < 12; ++service) store.apply(block(service, hour));
  }
  int sweeps = 0;
  study::run_team(1, [&](Team& team) {
    const partition::Placement placement;
    Als als({team, placement, {.rank = 8, .search = &policy}}, store.cells());
    Factors model = als.zeros(8);
    std::vector<MoveBudget> budgets;
    const auto search_after = [&](double growth, uint64_t seed) {
      Search search(als, std::move(model), seed);
      improve(als, search, {.growth = growth, .seed = seed}, budgets);
      model = std::move(search.incumbent());
    };
    search_after(1, 0);
    const int of_the_load = als.sweeps();
    for (uint64_t seed = 1; seed <= 20; ++seed) search_after(0.02, seed);
    sweeps = als.sweeps() - of_the_load;
  });
  return sweeps;
}

TEST(Effort, RefitsThatGainNothingBackOff) {
  SearchPolicy policy;
  policy.effort.restart.tries_for_growth = 0;
  EXPECT_LT(sweeps_of_a_steady_stream(policy),
            1.5 * sweeps_of_a_steady_stream({.least_decisive_cells = HUGE_VAL}));
}

// Whether a search after this change takes an inventory of 400 services, as the one before it has.
bool takes_another_inventory(Effort change) {
  tensor::Entries flows(4);
  for (uint64_t i = 0; i < 400 * 120; ++i)
    flows.append({key(i / 12), key(i / 120 * 3 + i % 3), key(443), key(i % 4)}, 1);
  tensor::CellStore store(4, tensor::Values::kBinary);
  store.apply(flows);
  bool has_taken = false;
  study::run_team(1, [&](Team& team) {
    const partition::Placement placement;
    Als als({team, placement, {.rank = 8}}, store.cells());
    std::vector<MoveBudget> budgets;
    Search first(als, als.zeros(8), 0);
    improve(als, first, {.growth = 1}, budgets);
    Search second(als, std::move(first.incumbent()), 1);
    improve(als, second, change, budgets);
    has_taken = second.is_barren();
  });
  return has_taken;
}

TEST(Effort, ABarrenInventoryStandsWhileProbesFindNothingNew) {
  EXPECT_FALSE(takes_another_inventory({.growth = 0.01, .sudden = 2, .is_probed = true}));
  EXPECT_TRUE(takes_another_inventory({.growth = 0.01, .sudden = 2}));
}

TEST(Effort, AnInventoryThatIsOwedIsNotLeftToLuck) {
  EXPECT_TRUE(takes_another_inventory({.growth = 1e-9, .sudden = 60, .is_probed = true}));
}

}  // namespace
}  // namespace tidecp::cp

#include "cp/search/effort.h"

#include "cp/fixtures_test.h"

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

}  // namespace
}  // namespace tidecp::cp

#include "cp/effort.h"
#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

// The sweeps of a search in which each source has several cells.
double sweeps_with(double search_bytes) {
  tensor::Entries flows(4);
  for (uint64_t i = 0; i < 1200; ++i) {
    flows.append({key(i % 199), key(i % 7), key(i % 5), key(0)}, 1 + i % 11);
  }
  tensor::CellStore store(4, tensor::Values::kCount);
  store.apply(flows);
  double sweeps = 0;
  study::run_team(1, [&](Team& team) {
    const partition::Placement placement;
    Als als({team, placement, {.rank = 4, .search_bytes = search_bytes}}, store.cells());
    Search search(als, als.random(4, 1), 1);
    improve(als, search, {.sweeps = 500});
    sweeps = als.sweeps();
  });
  return sweeps;
}

TEST(Effort, DISABLED_TheWidestMovesMustFitTheMemoryHoweverManyTheCells) {
  const double unlimited = sweeps_with(Settings().search_bytes);
  EXPECT_EQ(sweeps_with(1e6), unlimited);
  EXPECT_LT(sweeps_with(1e3), unlimited);
}

}  // namespace
}  // namespace tidecp::cp

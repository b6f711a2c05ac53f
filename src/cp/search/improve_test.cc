#include "cp/search/improve.h"

#include "cp/fixtures_test.h"
#include "cp/search/probe.h"

namespace tidecp::cp {
namespace {

// Every cell has a source of its own, so the core is a small sample of them.
TEST(Improve, FitsFloodsWithNextToNoMemory) {
  tensor::Entries floods(4);
  for (uint64_t i = 0; i < 30'000; ++i)
    floods.append({key(i), key(i % 4), key(i % 4), key(0)}, 1 + i % 5);
  for (const size_t members : {1, 3}) {
    Replay replay({.settings = {.rank = 4, .search_bytes = 1e3}, .members = members});
    replay.ingest(floods);
    EXPECT_GT(replay.exact_fit(), 0.999);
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
  const auto stands = [&] { return unlisted({.rank = 8}, summary, watch).has_value(); };
  watch.probes = {.through = summary.accounts.now, .suspects = {.energies = {2}}};
  EXPECT_TRUE(stands());
  watch.probes->suspects.energies = {60};
  EXPECT_FALSE(stands());
  watch.probes->suspects.energies = {2};
  summary.accounts.now.changed += 0.01 * summary.energy;  // No probe has seen this.
  EXPECT_FALSE(stands());
}

}  // namespace
}  // namespace tidecp::cp

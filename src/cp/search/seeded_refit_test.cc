#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

constexpr uint64_t kHours = 100;
constexpr uint64_t kClients = 60;
constexpr uint64_t kServers = 30;
constexpr uint64_t kPatternCells = 400;
constexpr int kRank = 16;

class SeededRefit : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, SeededRefit, testing::Values(1, 3));

// With so little memory a refresh's core is far too coarse for the patterns. They are sweeps,
// floods and bursts, beside a service with holes and far more cells of fixed pairs.
TEST_P(SeededRefit, FailsAModelThatLacksWhatNoCoreCouldShow) {
  Replay replay({.settings = {.rank = kRank, .effort = 0, .search_bytes = 1e3},
                 .values = tensor::Values::kBinary,
                 .members = GetParam()});
  constexpr uint64_t kArea = kClients * kServers;
  tensor::Entries usual(4);
  for (uint64_t i = 0; i < kHours * kArea; ++i) {
    if (mix(i) % 4 > 0)
      usual.append({key(i % kClients), key(i % kArea / kClients), key(0), key(i / kArea)}, 1);
  }
  const double service = usual.size();
  for (uint64_t i = 0; i < 500 * kHours; ++i)
    usual.append({key(1000 + i / kHours), key(1000 + i / kHours), key(1), key(i % kHours)}, 1);
  replay.ingest(usual);

  tensor::Entries light(4);
  for (uint64_t pattern = 1; pattern < kRank; ++pattern) {
    const uint64_t sources = std::array<uint64_t, 3>{1, kPatternCells, 20}[pattern % 3];
    const uint64_t first = 10'000 * pattern;
    for (uint64_t i = 0; i < kPatternCells; ++i)
      light.append({key(first + i % sources), key(first + i / sources), key(2), key(pattern)}, 1);
  }
  replay.load(light);

  const Verification found = replay.verify({.random_starts = 0, .most_sweeps = 5});
  const double cells = usual.size() + light.size();
  const double planted = service * service / (kHours * kArea) + light.size();
  EXPECT_GT(found.seeded, 0.999 * fit(cells - planted, cells));
  EXPECT_LT(found.ratio(), kPromisedRatio);
}

}  // namespace
}  // namespace tidecp::cp

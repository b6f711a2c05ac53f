// Optima that contests alone do not reach, in tensors that get no free work.

#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

using study::Replay;

class SearchTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, SearchTest, testing::Values(1, 3));

// A thin community, which exchanges some clients and servers every hour, and some steady scans.
tensor::Entries drifting_hour(uint64_t hour) {
  tensor::Entries entries = noise(6000, hour, 100'000, hour);
  for (uint64_t client = 6 * hour; client < 6 * hour + 200; ++client) {
    for (uint64_t server = hour; server < hour + 40; ++server) {
      if (mix(mix(mix(client) + server) + hour) % 10 >= 3) continue;
      entries.append({key(1'000'000 + client), key(1'000'000 + server), key(443), key(hour)}, 1);
    }
  }
  for (uint64_t scanner = 0; scanner < 6; ++scanner) {
    for (uint64_t host = 0; host < 50; ++host) {
      const uint64_t base = 2'000'000 + 1000 * scanner;
      entries.append({key(base), key(base + host), key(scanner), key(hour)}, 1);
    }
  }
  return entries;
}

TEST_P(SearchTest, ACommunityThatDriftsGetsASecondComponent) {
  Replay replay({.settings = {.rank = 3, .effort = 0},
                 .values = tensor::Values::kBinary,
                 .members = GetParam()});
  for (uint64_t hour = 0; hour < 24; ++hour) {
    replay.ingest(drifting_hour(hour));
    if (hour % 4 != 3) continue;
    EXPECT_GE(replay.verify({.random_starts = 1, .contests = 3}).ratio(), kPromisedRatio) << hour;
  }
}

// Two components that cancel fit three such fibers as well as one likes, but ALS only creeps there.
TEST_P(SearchTest, SweepsGoOnWhileScansThatCrossGain) {
  tensor::Entries flows(4);
  for (uint64_t i = 0; i < 3000; ++i) {
    flows.append({key(0), key(i), key(0), key(0)}, 1);
    flows.append({key(i), key(0), key(0), key(0)}, 1);
    if (i < 1800) flows.append({key(0), key(0), key(i), key(0)}, 1);
  }
  Replay replay({.settings = {.rank = 2, .effort = 0}, .members = GetParam()});
  replay.ingest(flows);
  EXPECT_GE(replay.exact_fit(), kPromisedRatio);
}

}  // namespace
}  // namespace tidecp::cp

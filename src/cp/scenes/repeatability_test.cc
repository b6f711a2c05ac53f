#include "base/parallel.h"
#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

// Batches large enough for every loop to use threads.
Bytes summary_after_rounds_and_a_refresh() {
  study::Setup logarithmic = setup(5);
  logarithmic.values = tensor::Values::kLog1p;
  Replay replay(logarithmic);
  for (int batch = 0; batch < 6; ++batch) {
    tensor::Entries entries = noise(40'000, batch / 3, 200, batch);
    for (int pattern = 0; pattern < 3; ++pattern) entries.append(block(pattern, batch / 3, 50));
    replay.round(entries);
    if (batch == 2) refresh_now(replay);
  }
  return wire::encode(replay.summary());
}

TEST(Repeatability, TheModelDoesNotDependOnWhichThreadRunsFirst) {
  const int threads = thread_count();
  set_thread_count(3);
  const Bytes first = summary_after_rounds_and_a_refresh();
  for (int run = 0; run < 5; ++run) EXPECT_TRUE(summary_after_rounds_and_a_refresh() == first);
  set_thread_count(threads);
}

}  // namespace
}  // namespace tidecp::cp

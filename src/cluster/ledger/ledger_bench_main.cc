// Times the batch book at its full size: an admission, a snapshot, and a version's coverage.

#include <fmt/format.h>

#include "cluster/ledger/formats/formats.h"
#include "cluster/ledger/whole_coverage.h"

namespace tidecp::ledger {
namespace {

double milliseconds(auto work) {
  const Time start = std::chrono::steady_clock::now();
  work();
  return 1000 * to_seconds(std::chrono::steady_clock::now() - start);
}

void measure(uint64_t producers) {
  constexpr uint64_t kBatches = 3'249'000;  // Just before the book forgets some.
  constexpr uint64_t kBatchesInVersion = 50;
  State state;
  BatchBook& book = state.batches;
  double slowest = 0;
  for (uint64_t i = 0; i < kBatches; ++i) {
    const BatchStub batch{{fmt::format("sensor-{}", i % producers), i / producers}, mix(i), 10'000};
    const Version version = 1 + i / kBatchesInVersion;
    slowest = std::max(slowest, milliseconds([&] { book.admit(batch, version, version - 1); }));
  }
  const double growing = milliseconds([&] { wire::encode(book); });
  wire::Writer snapshot;
  snapshot.reserve(size_t{64} << 20);
  const double encoding = milliseconds([&] { snapshot.put(book); });
  constexpr Version kLatest = kBatches / kBatchesInVersion;
  fmt::print(
      "{} producers: slowest admission {:.1f} ms, snapshot {:.1f} MB in {:.1f} ms ({:.1f} if its "
      "buffer grows), ",
      producers, slowest, snapshot.size() / 1e6, encoding, growing);
  fmt::print("coverage {:.3f} ms whole and {:.3f} ms from the version before\n",
             milliseconds([&] { whole_coverage(state, kLatest); }),
             milliseconds([&] { Producers(state).changes(kLatest - 1, kLatest); }));
}

}  // namespace
}  // namespace tidecp::ledger

int main() {
  for (const uint64_t producers : {10, 20'000}) tidecp::ledger::measure(producers);
}

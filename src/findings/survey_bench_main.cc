// Times the surveys on eight hours of the standard stream, on one thread.
//
//     survey_bench [ENTRIES]

#include <fmt/format.h>

#include <ctime>

#include "base/malloc_conf.h"
#include "findings/survey.h"
#include "findings/tripwire.h"
#include "partition/placement.h"
#include "tools/generator/stream.h"

namespace {

template <class Work>
double processor_seconds(Work work) {
  const std::clock_t start = std::clock();
  work();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

}  // namespace

int main(int argc, char** argv) {
  using namespace tidecp;
  constexpr uint64_t kBatchesInRound = 100;
  const generator::Stream stream(
      {.entries = argc > 1 ? std::stoull(argv[1]) : 70'000'000, .hours = 8});
  SoloTeam team;
  tensor::CellStore store(4, tensor::Values::kLog1p);
  const auto placement = partition::Placement::even(team.members(), 32);
  std::vector<Range> ranges(placement.size());
  for (size_t tile = 0; tile < ranges.size(); ++tile) ranges[tile] = placement.range(tile);
  store.recut(ranges);

  findings::Tripwire tripwire;
  double watching = 0;
  double counting = 0;
  for (uint64_t first = 0; first < stream.batches(); first += kBatchesInRound) {
    std::vector<tensor::Entries> batches;
    for (uint64_t i = first; i < std::min(first + kBatchesInRound, stream.batches()); ++i) {
      batches.push_back(stream.batch(i));
    }
    const tensor::Cells changes = store.apply(batches);
    store.compact(10 * changes.pieces());
    std::vector<Key> tripped;
    watching += processor_seconds([&] { tripped = tripwire.watch(changes, store.nonzeros()); });
    counting += processor_seconds([&] {
      tripwire.ignore(findings::quick_survey(team, store, tripped, tripwire.crowds()).too_large);
    });
  }
  size_t found = 0;
  const double full =
      processor_seconds([&] { found = findings::full_survey(team, store, 3600).findings.size(); });
  const double entries = stream.spec().entries;
  fmt::print(
      "ns an entry: tripwire {:.1f}, quick surveys {:.1f}. A full survey: {:.1f} ns a cell, {} "
      "findings\n",
      1e9 * watching / entries, 1e9 * counting / entries, 1e9 * full / store.nonzeros(), found);
}

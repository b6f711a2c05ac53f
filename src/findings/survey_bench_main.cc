// Times the surveys on eight hours of the standard stream, on one thread.
//
//     survey_bench [ENTRIES]

#include <fmt/format.h>

#include <ctime>

#include "base/malloc_conf.h"
#include "findings/deep_survey.h"
#include "findings/quick_survey.h"
#include "partition/placement.h"
#include "tools/generator/stream.h"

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

  using findings::Depth;
  findings::QuickSurveyor quickly;
  findings::DeepSurveyor deeply;
  const auto time = [](const auto& survey) {
    const std::clock_t start = std::clock();
    survey();
    return 1e9 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  };
  double quick = 0;
  for (uint64_t first = 0; first < stream.batches(); first += kBatchesInRound) {
    std::vector<tensor::Entries> batches;
    for (uint64_t i = first; i < std::min(first + kBatchesInRound, stream.batches()); ++i) {
      batches.push_back(stream.batch(i));
    }
    const tensor::Cells changes = store.apply(batches);
    store.compact(10 * changes.pieces());
    quick += time([&] { quickly.survey(team, store, changes, {}); });
  }
  const double full = time([&] { deeply.survey(team, Depth::kFull, store, {}); });
  const double beacons = time([&] { deeply.survey(team, Depth::kBeacons, store, {}); });
  fmt::print(
      "quick surveys: {:.1f} ns an entry. For each cell, a full one: {:.1f} ns; one of beacons: "
      "{:.1f}\n",
      quick / stream.spec().entries, full / store.nonzeros(), beacons / store.nonzeros());
}

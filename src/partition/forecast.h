#pragma once

// What a round will bring, before its entries are routed. Light sources hash evenly over the line
// of positions, and a heavy one's entries hash evenly over its slice. So the counts of the few
// heavy sources tell every worker's load, with no history and nothing asked of the workers.

#include "partition/planner.h"

namespace tidecp::partition {

// Fewer entries than these in a round are never worth the cutting of a tile.
inline constexpr uint64_t kLeastHeavy = 96;

// A slice or an excess must also stand out from chance by this many standard deviations.
inline constexpr double kLeastDeviations = 2;

// A cut rewrites a whole tile. Only a source that stays for some rounds repays this many cells.
inline constexpr double kCellsCutPerEntry = 6000;

// The size of a full tile, in a tensor of `stored` cells.
double tile_cells(double stored, size_t workers);

struct HeavySlice {
  uint32_t slice = 0;  // The upper half of its positions.
  uint64_t entries = 0;

  bool operator==(const HeavySlice&) const = default;
};

// Finds the heavy slices in one writer's part of a round.
class SliceCounter {
 public:
  // The part has `entries`, and the round has this many writers and workers.
  SliceCounter(uint64_t entries, size_t writers, size_t workers);

  // Takes the first keys of the next entries. It looks at only some of them.
  void add(std::span<const Key> sources);

  // Heaviest first. All writers' lists together hold at most about 100 slices for each worker.
  std::vector<HeavySlice> heavy() &&;

 private:
  const size_t most_listed_;
  const uint64_t stride_;
  const size_t least_;  // The samples that a slice needs to be listed.
  size_t skip_ = 0;
  std::vector<uint32_t> sample_;
};

struct Forecast {
  uint64_t entries = 0;           // Of the whole round.
  uint64_t stored = 0;            // The cells of the tensor before it.
  std::vector<HeavySlice> heavy;  // In any order. A slice may be listed once for each writer.
  // By node: its cells, and exactly the entries that the placement would bring it. Or empty.
  std::vector<Load> counted;
};

// Whether a worker's part of a round is so small that bursts unbalance it, and they are worth the
// counting and the moving.
bool bursts_matter(uint64_t round_entries, size_t workers);

struct WorthCutting {
  std::vector<HeavySlice> slices;  // Each once, lightest first.
  std::vector<HeavySlice> lesser;  // Not worth it, but large enough to matter to their owner.
  std::vector<HeavySlice> bursts;  // Not worth it, and listed by one writer only.
  double deviation = 0;            // Of a worker's entries, by the chance of all other slices.
};

// Slices that are no larger than chance are left out.
WorthCutting worth_cutting(Forecast forecast, size_t workers);

}  // namespace tidecp::partition

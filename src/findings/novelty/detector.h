#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/team.h"
#include "findings/novelty/memories.h"
#include "findings/novelty/rates.h"
#include "findings/patterns/tracker.h"

namespace tidecp::patterns {

// One worker's part in the search for patterns. It remembers the fibres of its own tiles, and the
// rates of some anchors of all. All of that can be learnt again from the cells, as a new one does.
// journal/patterns.md has the design.
class Detector {
 public:
  struct Terms {
    findings::KnownGood known_good;
    uint64_t known_good_digest = 0;
    uint64_t bin_seconds = 3600;
    uint64_t window_bins = 0;    // Zero if none expire.
    double memory_bytes = 1e18;  // For this worker.
    Tracker::Limits limits;
  };

  struct Result {
    Patterns patterns;
    Progress progress;
  };

  // Collective. Judges the periods that have closed since `listed`, and the open ones, and returns
  // the next list. Only the root's lists mean anything. The team is always the same.
  Result search(Team& team, const tensor::CellStore& store, const Result& listed,
                const Terms& terms);

  size_t bytes() const;  // That it keeps between searches.

 private:
  class Search;

  std::vector<Period> learnt_;  // The last day's.
  Memories memories_;
  std::vector<Rates> rates_;  // Of each of this worker's parts.
  PortShares ports_;
  absl::flat_hash_set<Target> services_;
};

}  // namespace tidecp::patterns

#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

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
    int64_t clock = INT32_MAX;
    std::set<uint64_t>
        changed;  // The bins in which this worker has had rows since its last search.
    // Those changes, or at least the ones that lie before the end which that search has noted. It
    // does so as soon as it knows which periods it closes. Without them, late periods are read
    // whole.
    std::optional<tensor::Cells> late;
    std::function<void(uint64_t end)> note_closed_end = [](uint64_t /*end*/) {};
    bool may_read_again = true;  // There is time to read a large tensor again, for late rows.
    bool is_hurried =
        false;  // The figures are left to a later search, and so is all that would be read twice.
  };

  struct Result {
    Patterns patterns;
    Progress progress;
    bool has_read_again = false;
    bool lacks_late_rows = false;  // There was no time to.
  };

  // Collective. Judges the periods that have closed since `listed`, and the open ones, and returns
  // the next list. Only the root's lists mean anything. The team is always the same.
  Result search(Team& team, const tensor::CellStore& store, const Result& listed,
                const Terms& terms);

  size_t bytes() const;  // That it keeps between searches.

 private:
  class Search;

  std::vector<Period> learnt_;  // The last two days'.
  std::set<uint64_t> changed_;  // On the root: the closed periods that are yet to be read again.
  bool has_counted_ = false;    // The last search has given the patterns their figures.
  Memories memories_;
  std::vector<Rates> rates_;  // Of each of this worker's parts.
  PortShares ports_;
  absl::flat_hash_set<Target> services_;
};

}  // namespace tidecp::patterns

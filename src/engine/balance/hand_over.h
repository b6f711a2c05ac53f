#pragma once

#include <set>

#include "base/team.h"
#include "engine/attempt/share.h"
#include "partition/planner.h"

namespace tidecp::engine {

// A rebalance works on a snapshot in the background, while rounds go on with the old tiles. This
// notes what it misses. Only finish() holds up a round: the new tiles get those entries, and their
// rows, which are their cache. Every worker makes the same calls.
class HandOver {
 public:
  explicit HandOver(const Share& snapshot) : before_(snapshot.placement) {}

  void note_round(std::vector<tensor::PackedEntries> entries) {
    missed_.push_back(std::move(entries));
  }
  void note_spread(const partition::Edits& edits);
  void note_dropped_cells() { is_void_ = true; }

  // Collective. Makes to `live` the changes that made `planned` of the snapshot, except where a
  // spread has made others.
  void finish(Team& team, Share planned, Share& live) const;

 private:
  std::vector<Range> changed_ranges(const partition::Placement& planned) const;
  void catch_up(Team& team, std::span<const Range> ranges, Share& planned) const;

  Shared<partition::Placement> before_;
  std::vector<std::vector<tensor::PackedEntries>> missed_;  // By round.
  std::set<Position> spread_at_;
  bool is_void_ = false;
};

}  // namespace tidecp::engine

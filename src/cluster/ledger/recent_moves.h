#pragma once

#include <deque>
#include <map>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

// The latest batches with cursors whose admission this node has applied. The state keeps only each
// producer's last, and one record may admit several of a pipeline.
class RecentMoves {
 public:
  // Call it just after applying `advance`, before which the last stripe was `before`.
  void note(const State& state, const Advance& advance, StripeNumber before);

  // Nothing unless that batch moved its producer to that cursor.
  std::optional<Admission> find(const BatchId& id, std::string_view cursor) const;

 private:
  struct Moved {
    uint64_t cursor_hash = 0;
    Admission admission;
  };

  std::map<BatchId, Moved> moves_;
  std::deque<BatchId> order_;
};

}  // namespace tidecp::ledger

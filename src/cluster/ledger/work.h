#pragma once

#include <algorithm>

#include "base/shared.h"
#include "cluster/ledger/book.h"
#include "fragments/receipt.h"

namespace tidecp::ledger {

// Abandons all unpublished work, and names the nodes that start again from the latest version.
struct Attempt {
  std::vector<NodeId> workers;  // Ascending.
};

// An Attempt in which some workers get no tiles and hold no rows, since they lack the memory.
struct SparingAttempt {
  Attempt attempt;
  fragments::NodeSet spared;
};

// The prices and rooms that the workers have reported, for those that start or stay behind.
struct Sizing {
  uint64_t tensor_bytes = 0;   // The price of all shares.
  uint64_t planned_bytes = 0;  // The room that a failure would have left when none was last full.

  // Of the smallest node that takes tiles. 0 if that is not known, or none has a limit.
  uint64_t least_room_bytes = 0;
  uint64_t its_share_bytes = 0;
};

// How many of so many nodes take tiles once a largest minority has failed, none of it spared.
inline size_t fewest_heirs(size_t nodes, size_t spared) {
  const size_t left = nodes - largest_minority(nodes);
  return left > spared ? left - spared : 1;
}

// The book of which nodes compute.
struct Work {
  static constexpr Section kSection{"work"};

  AttemptNumber attempt = 0;  // The index of the Attempt record, or 0 before the first.
  Shared<std::vector<NodeId>> workers;
  fragments::NodeSet spared;  // The workers that get no tile. They are never all.

  // Members that do not work now, and were spared when they last did or as they left.
  fragments::NodeSet spared_away;

  // Members that have ever been spared. One that has tiles may be spared again, and loses them.
  fragments::NodeSet once_spared;

  Sizing sizing;
  Shared<std::vector<NodeId>> backups;  // Of the heirs. See backups_across_zones().

  void apply(const Entry& entry, const Sizing& measured);

  // Returns false, and changes nothing, if the list of workers is malformed.
  bool begin(const Entry& entry, const SparingAttempt& next);

  bool is_worker(NodeId node) const { return std::ranges::binary_search(*workers, node); }

  // The workers that are not spared. They own the tiles, and hold the rows of their versions.
  Shared<std::vector<NodeId>> heirs() const;

  Flaw flaw(const State& state) const;

 private:
  void spare(const State& state, const fragments::NodeSet& wanted);
};

}  // namespace tidecp::ledger

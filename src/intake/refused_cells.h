#pragma once

#include <map>
#include <vector>

#include "tensor/entries/entries.h"

namespace tidecp::intake {

// Counts the different cells that a full cluster has turned away, by time bin. A cell counts once,
// however often and to however many nodes it was sent.
struct RefusedCells {
  // The least hashes of each bin's cells, in order. Only the earliest bins are kept.
  std::map<Key, std::vector<uint64_t>> hashes;
  int64_t last_wall_seconds =
      0;  // When this node last refused a batch of any time for lack of room.

  void add(const tensor::Entries& entries);
  void add(const RefusedCells& other);
  void forget_before(Key time) { hashes.erase(hashes.begin(), hashes.lower_bound(time)); }
  void forget_from(Key time) { hashes.erase(hashes.lower_bound(time), hashes.end()); }

  // Small counts are exact, and large ones are estimates that err on the low side.
  std::map<Key, int64_t> by_time() const;

 private:
  void add(Key time, uint64_t hash);
};

}  // namespace tidecp::intake

#pragma once

#include <absl/container/flat_hash_map.h>

#include "tensor/store/cell_store.h"

namespace tidecp::tensor {

// The *imprint* of cells is the sum of their values, each times a weight between -1 and 1 that its
// labels hash to. Unlike the digest, it barely moves when fractions are added in another order.
// This reads every cell.
double imprint_of(const Cells& cells);

// Keeps the imprint of one store, at a cost that follows the entries that it applies.
class ImprintKeeper {
 public:
  // Call it with what apply() returned. After any other change, of() reads the cells in memory and
  // the extents that it has not seen.
  void note(const Cells& changes);
  double of(const CellStore& store);

 private:
  std::optional<uint64_t> digest_;  // Of the cells that `sum_` is for.
  double sum_ = 0;
  absl::flat_hash_map<uint64_t, double> extents_;  // By their digests.
};

}  // namespace tidecp::tensor

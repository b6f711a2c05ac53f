#pragma once

#include <set>

#include "base/team.h"
#include "findings/patterns/pattern.h"
#include "tensor/store/cell_store.h"

namespace tidecp::patterns {

// What the stored cells are like since the listed patterns were counted.
struct Stored {
  std::vector<uint64_t> periods;  // Their starts, ascending.
  std::set<uint64_t> changed;     // Those of them that have had late rows.
  uint64_t period_seconds = 0;
};

// Collective. A search claims a fibre only in the periods in which it stands out. This gives each
// pattern that knows all of its labels the figures of all cells between them, from its first period
// to its last. It reads only what the `listed` ones lack. Only the root's lists mean anything, and
// both ascend by id.
Patterns recount(Team& team, const tensor::CellStore& store, const Patterns& found,
                 const Patterns& listed, const Stored& stored);

}  // namespace tidecp::patterns

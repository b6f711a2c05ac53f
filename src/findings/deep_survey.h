#pragma once

#include "findings/report.h"
#include "tensor/cell_store.h"
#include "tensor/label_set.h"

namespace tidecp::findings {

enum class Depth : uint8_t {
  kBeacons,  // The cells of the destinations that are not known to be popular, for beacons.
  kFull,     // Every cell, for scans too.
};

// One worker's part in the deep surveys, which pass over all of its cells. All that it remembers is
// where not to look.
class DeepSurveyor {
 public:
  // Collective. Only the root's `book` is read.
  Surveyed survey(Team& team, Depth depth, const tensor::CellStore& store, const Book& book,
                  const Terms& terms = {});

 private:
  tensor::Labels destinations_;  // Those that `popular_` is of.
  tensor::LabelSet popular_;
};

}  // namespace tidecp::findings

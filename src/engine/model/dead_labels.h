#pragma once

// A store keeps the labels of tiles that have left, and new cells may name some of them again. The
// search of an inherited model sheds them first, so they must not count in its price.

#include "engine/attempt/share.h"

namespace tidecp::engine {

// Counting reads every cell, so it is done only for an inherited model, and seldom.
class DeadLabels {
 public:
  // How many shed_dead_labels() would shed.
  size_t count(const Share& share);

 private:
  size_t dead_ = 0;
  double counted_cells_ = 0;
  std::vector<Range> counted_tiles_;
};

void shed_dead_labels(tensor::CellStore& store);

}  // namespace tidecp::engine

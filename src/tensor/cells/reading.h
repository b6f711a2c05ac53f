#pragma once

#include "tensor/cells/stretch.h"

namespace tidecp::tensor {

// Calls a visitor with the cells that a pass takes from some stretches. Calls come from all
// threads.
using BlockSource =
    absl::FunctionRef<void(std::span<const Stretch>, absl::FunctionRef<void(Block&)>)>;

// Which cells a pass takes from each block of some runs. Calls come from all threads.
struct Reading {
  // The cells of a run's block that are worth unpacking.
  absl::FunctionRef<Marks(const Run& run, size_t number)> choose;
  // Gets those, and leaves the ones that count, with the indexes of the factors' rows.
  absl::FunctionRef<void(const Run& run, size_t number, Block& block)> edit;

  // Calls `visitor` for each block that has any, in order.
  void operator()(std::span<const Stretch> stretches,
                  absl::FunctionRef<void(Block&)> visitor) const;
};

}  // namespace tidecp::tensor

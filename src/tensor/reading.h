#pragma once

#include "tensor/stretch.h"

namespace tidecp::tensor {

// Which cells a pass takes from each block. Calls come from all threads.
struct Reading {
  // The cells of a run's block that are worth unpacking.
  absl::FunctionRef<Marks(const Run& run, size_t number)> choose;
  // Gets those, and leaves the ones that count, with the indexes of the factors' rows.
  absl::FunctionRef<void(const Run& run, size_t number, Block& block)> edit;
  // If it is set, no cell of any other source counts.
  const LabelSet* sources = nullptr;

  // Calls `visitor` for each block that has any, in an order that does not vary.
  void read(std::span<const Stretch> stretches, absl::FunctionRef<void(Block&)> visitor) const;
};

}  // namespace tidecp::tensor

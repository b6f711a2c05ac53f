#pragma once

#include "tensor/stretch.h"

namespace tidecp::tensor {

// Which cells a pass takes from each block. Calls come from all threads.
struct Reading {
  // The cells of a run's block that are worth unpacking.
  absl::FunctionRef<Marks(const Run& run, size_t number)> choose;
  // Gets those, and leaves the ones that count, with the indexes of the factors' rows.
  absl::FunctionRef<void(const Run& run, size_t number, Block& block)> edit;

  // Calls visitor(block, number) for each block that has any.
  template <class Visitor>
  void read(Stretch stretch, Visitor visitor) const {
    const auto [run, first, last] = stretch;
    Block block{};
    for (size_t number = first; number < last; ++number) {
      const Marks cells = choose(*run, number);
      if (cells.empty()) continue;
      run->read_ahead(number);
      run->decode(number, cells, block);
      edit(*run, number, block);
      if (block.size > 0) visitor(block, number);
    }
  }
};

}  // namespace tidecp::tensor

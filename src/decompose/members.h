#pragma once

// Which cells belong to which finding. A *fibre* is the cells of one source, destination and port.

#include <functional>

#include "query/query.h"
#include "tensor/entries/entries.h"

namespace tidecp::decompose {

struct Fibre {
  std::array<Key, 3> labels;
  uint32_t first = 0;  // Its place among the cells.
  uint32_t cells = 0;
  double flows = 0;
  double energy = 0;  // Of its values, once they are measured.
};

// Whether the finding of a box counts a fibre that lies in the box.
using Counts = std::function<bool(uint32_t box, const Fibre&)>;

struct Members {
  std::vector<Fibre> fibres;
  std::vector<std::vector<uint32_t>> fibres_by_finding;

  // Takes out the cells of no finding. Those of one fibre must adjoin.
  static Members of(tensor::Entries& cells, std::span<const query::Box> boxes,
                    const Counts& counts);

  void measure(const tensor::Entries& cells);

  // Scales each finding's cells to an energy of 1. A cell of several takes the scale of the one
  // with the least energy.
  void equalize(tensor::Entries& cells);
};

}  // namespace tidecp::decompose

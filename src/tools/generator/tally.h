#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <iosfwd>
#include <vector>

#include "flows/schema.h"
#include "tensor/columns/values.h"
#include "tensor/entries/entries.h"

namespace tidecp::generator {

// A whole flow tensor in memory, in the plainest form: dense indices, and repeats summed. It is for
// other tools and for checks, so it shares no code with the engine. It takes 24 bytes an entry.
class Tally {
 public:
  struct Cell {
    std::array<uint32_t, flows::kFlowModes> index;
    double count;
  };

  void add(const tensor::Entries& entries);

  // A mode's labels by index, which is in the order of first appearance.
  const std::vector<Key>& labels(int mode) const { return labels_[mode]; }

  // Sorted by hour, and then by the other indices.
  const std::vector<Cell>& cells();

  // FROSTT's format: a line for each cell, with indices from 1 and then the value.
  void write_tns(std::ostream& out, tensor::Values values);

 private:
  std::array<absl::flat_hash_map<Key, uint32_t>, flows::kFlowModes> indices_;
  std::array<std::vector<Key>, flows::kFlowModes> labels_;
  std::vector<Cell> cells_;
  bool summed_ = true;
};

}  // namespace tidecp::generator

#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cp/solve/packed_rows.h"
#include "tensor/kernels/kernels.h"

namespace tidecp::cp {

// For each mode, the labels that have a row in some matrices. Null stands for all labels.
struct Core : std::array<std::shared_ptr<const tensor::Subset>, kMaxModes> {
  tensor::Subsets subsets() const;
  void set(int mode, tensor::LabelSet labels);
};

// A member's copies of the rows that its cells name. In a large cluster it names most labels of
// mode 1, whose dense rows would outweigh its cells. So that mode may be kept packed, and unpacked
// for some labels at a time. For one thread, even if const.
class Copies {
 public:
  // A matrix for each mode. Where mode 1 is packed, it has the rows that were last unpacked.
  std::vector<tensor::Matrix>& dense() { return dense_; }
  const std::vector<tensor::Matrix>& dense() const { return dense_; }
  void clear() { *this = {}; }

  // Makes a mode these rows. Unless it is `whole`, its other labels take no memory.
  void keep(int mode, PackedRows rows, bool whole);

  // The labels that have a packed row, or null if mode 1 is not packed.
  const tensor::LabelSet* packed() const { return packed_ ? &packed_->labels : nullptr; }

  // Each of these is valid until the next is called. The first unpacks every row for good.
  tensor::Factors factors() const;

  // Only while mode 1 is packed. Its other labels than these count as zeros.
  tensor::Factors factors(tensor::LabelSet labels) const;

  // Drops a mode's rows. Returns the labels that had one, unless it was whole.
  tensor::LabelSet forget(int mode);

 private:
  struct Packed {
    PackedRows rows;
    tensor::LabelSet labels;
  };

  mutable std::optional<Packed> packed_;
  mutable std::vector<tensor::Matrix> dense_;
  mutable Core core_;
};

}  // namespace tidecp::cp

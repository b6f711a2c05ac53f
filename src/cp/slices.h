#pragma once

#include "tensor/cells/cells.h"
#include "tensor/columns/buffer.h"

namespace tidecp::cp {

// The energy of each label's slice of one member's cells, in the time bins from some first one on.
// It is the sum of the pieces' squares, so it counts a cell that came in steps for less. Local.
class Slices {
 public:
  Slices(const tensor::Cells& cells, Key first_bin);

  // The same after these changes, if that makes them the slices of `cells`. Else it reads those.
  Slices after(const tensor::Cells& changes, const tensor::Cells& cells) const;

  Key first_bin() const { return first_bin_; }
  double unit() const { return unit_; }
  std::span<const float> of(int mode) const { return sums_[mode]; }  // In units. Not of time.

 private:
  using Sums = std::vector<tensor::Buffer<float>>;
  void add(const tensor::Cells& cells);

  Key first_bin_;
  double unit_;
  double nonzeros_ = 0;
  std::vector<tensor::Labels> labels_;
  Sums sums_;
};

tensor::LabelSet bins_from(Key first, const tensor::Cells& cells);

// The runs and extents that have a cell in those bins.
tensor::Cells parts_from(Key first, const tensor::Cells& cells);

// About how many of the cells lie there. These two read only the runs that are new.
double nonzeros_from(Key first, const tensor::Cells& cells);

}  // namespace tidecp::cp

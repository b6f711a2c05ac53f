#pragma once

#include <optional>
#include <vector>

#include "factors/packing.h"
#include "tensor/kernels.h"

namespace tidecp::cp {

using Indexes = std::vector<tensor::Index>;

// The nonzero rows of one mode that one member sent, packed end to end.
struct Parcel {
  Indexes labels;
  tensor::Buffer<factors::Word> rows;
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

  // Makes mode 1 these rows, and zeros for the rest of its labels.
  void keep_packed(std::vector<Parcel> parcels, size_t labels, size_t cols);

  // The labels that have a packed row, or null if mode 1 is not packed.
  const tensor::LabelSet* packed() const { return packed_ ? &packed_->labels : nullptr; }

  // Each of these is valid until the next is called. The first unpacks every row for good.
  tensor::Factors factors() const;

  // Only while mode 1 is packed. Its other labels than these count as zeros.
  tensor::Factors factors(tensor::LabelSet labels) const;

  // Forgets mode 1, so that its matrix can take an MTTKRP for just these labels.
  tensor::Factors make_way(tensor::LabelSet labels);

 private:
  struct Packed {
    std::vector<Parcel> parcels;
    tensor::LabelSet labels;
    size_t cols;
  };

  void unpack(tensor::LabelSet labels) const;

  mutable std::optional<Packed> packed_;
  mutable std::vector<tensor::Matrix> dense_;
  mutable std::optional<tensor::Subset> subset_;
};

}  // namespace tidecp::cp

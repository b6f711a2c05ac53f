#pragma once

#include "tensor/block.h"
#include "tensor/kernels.h"

namespace tidecp::tensor {

// Drops the cells that add nothing to an MTTKRP, because in every component one of their rows is
// zero. Most host rows are zero in most components, and a row's mask is far likelier to be in the
// cache than the row. Any thread may use it.
class Sieve {
 public:
  // It lets everything pass where making masks would not pay.
  Sieve(const Cells& cells, Factors factors, int output_mode);

  void apply(Block& block) const;

 private:
  int modes_;
  std::vector<int> sifted_;
  std::array<Buffer<uint32_t>, kMaxModes> masks_;  // Bit r % 32 is set if the row is nonzero at r.
};

}  // namespace tidecp::tensor

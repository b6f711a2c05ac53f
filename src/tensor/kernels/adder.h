#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "tensor/kernels/term_kernels.h"

namespace tidecp::tensor {

// Adds the MTTKRP terms of a series of blocks into some rows, on one thread. It works one block
// behind, so that rows are in the cache when their turn comes.
//
// A float stops growing after 2^24 like terms. So about once in kSpillPeriod cells, the row of a
// random cell is moved into doubles. However hot a row is, its floats then sum about that many
// terms, and cold rows cost nothing. Like terms round alike, so such a row may be off by a
// hundred-millionth of itself for each of them.
class Adder {
 public:
  Adder(const Operands& factors, int mode, float* out)
      : factors_(factors), mode_(mode), out_(out) {}

  void add(const Block& block);

  // The rows are right only after this.
  void finish();

 private:
  static constexpr size_t kSpillPeriod = 512;
  static constexpr size_t kNowhere = ~size_t{0};

  Terms& next() { return terms_[steps_ % 2]; }
  void step();
  void spill(float* row);

  std::array<Terms, 2> terms_{};
  Operands factors_;
  int mode_;
  float* out_;
  uint64_t steps_ = 0;
  absl::flat_hash_map<float*, size_t> places_;  // Where in `spilled_` a row's doubles are.
  std::vector<double> spilled_;
};

}  // namespace tidecp::tensor

#pragma once

#include "cp/algebra.h"
#include "tensor/matrix.h"

namespace tidecp::cp {

// The MTTKRP of the cells that a model has already seen, without those cells. With P the factors
// that were fitted to them, A the factors now, and * the elementwise product over the other modes:
//
//     MTTKRP_n(old cells; A)  ~  P_n (* P_k' A_k)
//
// So the cache is held in factored form. A tile's rows of P are its part, and move with it; this
// class carries the small products forward while a round turns P into A.
class Cache {
 public:
  // Starts at A = P, from P'P.
  explicit Cache(const PerMode& grams) : grams_(grams), shared_(grams) {}

  // The old cells' MTTKRP for some rows of a mode, given their rows of P.
  tensor::Matrix mttkrp(int mode, const tensor::Matrix& previous) const;

  // Adds to `out` what those rows would lack of it if they stayed: P_n (* P_k'A_k - * A_k'A_k).
  // Taking the difference first keeps a small batch from drowning in a large model's rounding.
  void add_shortfall(int mode, const tensor::Matrix& previous, tensor::Matrix& out) const;

  // Records A_n = P_n + S, from P_n'S and S'S.
  void advance(int mode, const Small& previous_by_step, const Small& step_by_step);

  const PerMode& grams() const { return grams_; }                         // A'A
  double inner_with_previous() const { return hadamard(shared_).sum(); }  // <P, A>

 private:
  PerMode grams_;
  PerMode shared_;  // P'A
};

}  // namespace tidecp::cp

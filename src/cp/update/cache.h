#pragma once

#include "cp/algebra.h"
#include "tensor/kernels/matrix.h"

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
  // How the touched rows of a mode moved: from P, by the step S.
  struct Move {
    Small previous_by_previous;  // P'P
    Small previous_by_step;      // P'S
    Small step_by_step;          // S'S
  };

  // Starts at A = P, from P'P.
  explicit Cache(const PerMode& grams) : grams_(grams), shared_(grams) {}

  // The old cells' MTTKRP for some rows of a mode, given their rows of P.
  tensor::Matrix mttkrp(int mode, const tensor::Matrix& previous) const;

  // Rows that stayed would lack P_n times this of it: * P_k'A_k - * A_k'A_k. Taking the difference
  // first keeps a small batch from drowning in a large model's rounding.
  Small shortfall(int mode) const { return hadamard(shared_, mode) - hadamard(grams_, mode); }

  // The old cells' MTTKRP in one time bin, without the time factor, is (P_n * its row) times this.
  Small within_bin(int mode) const { return hadamard({shared_.begin(), shared_.end() - 1}, mode); }

  // The untouched rows lack P_n times `lacking`, as when a time bin grows without them, and the
  // best that can be done without touching them is to scale each column by these. `touched` is P'P
  // of the other rows.
  Eigen::VectorXd best_scales(int mode, const Small& touched, const Small& lacking) const;

  // Records the move, in which the untouched rows got that `scale`.
  void advance(int mode, const Move& move, const Eigen::VectorXd& scale);

  const PerMode& shared() const { return shared_; }                       // P'A
  const PerMode& grams() const { return grams_; }                         // A'A
  double inner_with_previous() const { return hadamard(shared_).sum(); }  // <P, A>

 private:
  PerMode grams_;
  PerMode shared_;  // P'A
};

}  // namespace tidecp::cp

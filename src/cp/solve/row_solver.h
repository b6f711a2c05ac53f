#pragma once

#include <optional>

#include "cp/algebra.h"
#include "factors/kind.h"
#include "tensor/kernels/kernels.h"

namespace tidecp::cp {

// Solves rows of one mode by least squares, with the other modes fixed. With N = * A_k'A_k over
// those, each row x minimises x'Nx - 2 s'x for its row s of the MTTKRP, among all x or among those
// that are nonnegative. Rounds, flushes and sweeps all get their rows from here. Local.
class RowSolver {
 public:
  // `ridge` is relative to the diagonal of N. Given the `unit` of sparsify(), negligible entries
  // come out as zeros.
  RowSolver(factors::Kind kind, const Small& normal, std::optional<double> unit,
            double ridge = kRidge);

  // `rows` has the shape of `sums`, and may be it.
  tensor::Solved solve(const tensor::Matrix& sums, tensor::Matrix& rows) const;

  // The same, given only the `pull` s - Nx on the present rows, which it spoils. Here the ridge
  // damps the step, so that rows do not shrink each time.
  void step(tensor::Matrix& pull, tensor::Matrix& rows) const;

 private:
  factors::Kind kind_;
  Small system_;  // N with its ridge for nonnegative rows, and the inverse of that for signed ones.
  std::optional<tensor::Negligible> negligible_;
};

}  // namespace tidecp::cp

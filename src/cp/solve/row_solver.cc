#include "cp/solve/row_solver.h"

#include "cp/solve/row_ops.h"

namespace tidecp::cp {

using factors::Kind;

RowSolver::RowSolver(Kind kind, const Small& normal, std::optional<double> unit, double ridge)
    : kind_(kind),
      system_(kind == Kind::kSigned ? ridge_inverse(normal, ridge) : with_ridge(normal, ridge)) {
  if (unit) negligible_ = negligible(normal.diagonal(), *unit);
}

tensor::Solved RowSolver::solve(const tensor::Matrix& sums, tensor::Matrix& rows) const {
  const tensor::Negligible* slight = negligible_ ? &*negligible_ : nullptr;
  return kind_ == Kind::kSigned ? tensor::solve(sums, system_, slight, rows)
                                : tensor::solve_nonnegative(sums, system_, slight, rows);
}

void RowSolver::step(tensor::Matrix& pull, tensor::Matrix& rows) const {
  if (kind_ == Kind::kSigned) {
    tensor::multiply_add(pull, system_, rows);
    if (negligible_) tensor::sparsify(rows, *negligible_);
  } else {
    tensor::multiply_add(rows, system_, pull);
    solve(pull, rows);
  }
}

}  // namespace tidecp::cp

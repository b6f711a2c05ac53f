#pragma once

// Nonnegative least squares for one row at a time: the x >= 0 that minimises x'Nx - 2 s'x, for a
// normal matrix N and a row of sums s. It is Lawson and Hanson's active-set method, so the answer
// is exact and needs no start.
//
// N has no negative entries, since it comes of nonnegative factors. So no entry of x exceeds what
// it would be alone, and the columns in which that is negligible can be left out from the start.
// In most rows that leaves one or two.

#include <Eigen/Core>
#include <vector>

#include "tensor/kernels/kernels.h"

namespace tidecp::tensor {

// It holds scratch space, so each thread needs its own.
class NonnegativeSolver {
 public:
  // Borrows `negligible`, which may be null. A column whose diagonal in `normal` is 0 stays zero.
  NonnegativeSolver(const Eigen::MatrixXd& normal, const Negligible* negligible);

  // Both rows have an entry for each column.
  void solve(const float* sums, float* row);

 private:
  void find_candidates(const float* sums);
  void clear_active();
  int best_to_activate() const;
  void activate(int candidate);
  void solve_active();
  int step_to_solution();

  Eigen::ArrayXf scales_;  // They give the normal matrix a unit diagonal,
  Eigen::MatrixXd unit_;   // and this is it then.
  const Negligible* negligible_;
  Eigen::ArrayXf scaled_sums_;

  // A *candidate* is a column that may be nonzero in this row. These have an entry for each.
  int candidates_ = 0;
  std::vector<int> columns_;
  std::vector<double> values_;     // The solution so far. It is never negative.
  std::vector<double> gradients_;  // s - Nx, at the least-squares x of the active candidates.
  std::vector<double> pivots_;     // The share of its energy that the active ones cannot mimic.

  // The *active* candidates are those that are solved for. L L' is their part of the normal matrix.
  std::vector<int> active_;
  std::vector<int> dropped_;
  Eigen::MatrixXd factor_;       // Column k is row k of L^-1 N, for all candidates.
  std::vector<double> forward_;  // L^-1 s
  std::vector<double> target_;   // Their least-squares values.
};

}  // namespace tidecp::tensor

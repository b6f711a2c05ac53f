#include "tensor/kernels/nonnegative.h"

#include <algorithm>
#include <cmath>

namespace tidecp::tensor {
namespace {

// A gradient below this share of its sum is the rounding of floats.
constexpr double kLeastGradient = 1e-7;

// A smaller pivot comes only of a matrix that rounding has left indefinite.
constexpr double kLeastPivot = 1e-9;

// The method ends by itself in exact arithmetic, and seldom activates a candidate twice.
constexpr int kMostActivations = 4;

}  // namespace

NonnegativeSolver::NonnegativeSolver(const Eigen::MatrixXd& normal, const Negligible* negligible)
    : negligible_(negligible),
      columns_(normal.cols()),
      values_(normal.cols()),
      gradients_(normal.cols()),
      pivots_(normal.cols()),
      factor_(normal.cols(), normal.cols()),
      forward_(normal.cols()),
      target_(normal.cols()) {
  scales_ =
      normal.diagonal().unaryExpr([](double x) -> float { return x > 0 ? 1 / std::sqrt(x) : 0; });
  const Eigen::VectorXd wide = scales_.cast<double>();
  unit_ = wide.asDiagonal() * normal * wide.asDiagonal();
}

void NonnegativeSolver::solve(const float* sums, float* row) {
  find_candidates(sums);
  clear_active();
  // Most rows keep every candidate that gains when its turn comes, so those are solved together.
  for (int best = 0; (best = best_to_activate()) >= 0;) activate(best);
  solve_active();
  for (int left = kMostActivations * candidates_; left > 0; --left) {
    const int best = best_to_activate();
    if (best < 0) break;
    activate(best);
    solve_active();
  }
  std::fill_n(row, scales_.size(), 0.0F);
  for (const int i : active_) row[columns_[i]] = values_[i] * scales_[columns_[i]];
}

void NonnegativeSolver::find_candidates(const float* sums) {
  scaled_sums_ = Eigen::ArrayXf::Map(sums, scales_.size()) * scales_;
  const float least =
      negligible_ == nullptr
          ? 0
          : std::min(std::max(negligible_->share * scaled_sums_.maxCoeff(), negligible_->always),
                     negligible_->never);
  int count = 0;
  for (int column = 0; column < scaled_sums_.size(); ++column) {
    columns_[count] = column;
    count += scaled_sums_[column] > least ? 1 : 0;
  }
  candidates_ = count;
  std::fill_n(values_.begin(), count, 0.0);
}

void NonnegativeSolver::clear_active() {
  active_.clear();
  for (int i = 0; i < candidates_; ++i) {
    gradients_[i] = scaled_sums_[columns_[i]];
    pivots_[i] = unit_(columns_[i], columns_[i]);
  }
}

// The candidate that would gain most, or -1 if none would gain.
int NonnegativeSolver::best_to_activate() const {
  int best = -1;
  double most = 0;
  for (int i = 0; i < candidates_; ++i) {
    const double square = gradients_[i] * gradients_[i];
    if (gradients_[i] > kLeastGradient * scaled_sums_[columns_[i]] && pivots_[i] > kLeastPivot &&
        square > most * pivots_[i]) {
      most = square / pivots_[i];
      best = i;
    }
  }
  return best;
}

// Extends the Cholesky factor by one row.
void NonnegativeSolver::activate(int candidate) {
  const size_t k = active_.size();
  const int count = candidates_;
  double* const added = &factor_(0, k);
  const double* const normal = &unit_(0, columns_[candidate]);
  for (int i = 0; i < count; ++i) added[i] = normal[columns_[i]];
  for (size_t m = 0; m < k; ++m) {
    const double* const earlier = &factor_(0, m);
    const double overlap = earlier[candidate];
    if (overlap == 0) continue;
    for (int i = 0; i < count; ++i) added[i] -= overlap * earlier[i];
  }
  const double scale = 1 / std::sqrt(pivots_[candidate]);
  const double forward = forward_[k] = gradients_[candidate] * scale;
  for (int i = 0; i < count; ++i) {
    added[i] *= scale;
    gradients_[i] -= forward * added[i];
    pivots_[i] -= added[i] * added[i];
  }
  pivots_[candidate] = 0;
  active_.push_back(candidate);
}

// Gives the active candidates their least-squares values, less those that would then be negative.
void NonnegativeSolver::solve_active() {
  for (int blocking = 0; (blocking = step_to_solution()) >= 0;) {
    std::swap(active_, dropped_);
    clear_active();
    for (const int i : dropped_)
      if (i != blocking) activate(i);
  }
}

// Moves the active values toward their least-squares ones. It stops where the first of them reaches
// zero, and returns that candidate, or else -1.
int NonnegativeSolver::step_to_solution() {
  const int size = active_.size();
  int blocking = -1;
  double share = 1;
  for (int k = size - 1; k >= 0; --k) {
    const double* const column = &factor_(0, k);
    double sum = forward_[k];
    for (int m = k + 1; m < size; ++m) sum -= column[active_[m]] * target_[m];
    target_[k] = sum / column[active_[k]];
    if (target_[k] > 0) continue;
    const double value = values_[active_[k]];
    const double reach = value > 0 ? value / (value - target_[k]) : 0;
    if (blocking >= 0 && reach >= share) continue;
    blocking = active_[k];
    share = reach;
  }
  for (int k = 0; k < size; ++k) values_[active_[k]] += share * (target_[k] - values_[active_[k]]);
  if (blocking >= 0) values_[blocking] = 0;
  return blocking;
}

}  // namespace tidecp::tensor

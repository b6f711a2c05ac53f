#include "cp/update/cache.h"

#include "tensor/kernels/kernels.h"

namespace tidecp::cp {

tensor::Matrix Cache::mttkrp(int mode, const tensor::Matrix& previous) const {
  tensor::Matrix out;
  tensor::multiply(previous, hadamard(shared_, mode), out);
  return out;
}

Eigen::VectorXd Cache::best_scales(int mode, const Small& touched, const Small& lacking) const {
  // With U the untouched rows, (U'U * N) (d - 1) = diag(U'U lacking). The ridge follows the whole
  // column, so one that has next to no untouched rows keeps its scale.
  const Small normal = hadamard(grams_, mode);
  const Small untouched = grams_[mode] - touched;
  Small system = untouched.cwiseProduct(normal);
  system.diagonal() += 1e-3 * grams_[mode].diagonal().cwiseProduct(normal.diagonal());
  const Eigen::VectorXd pull = untouched.cwiseProduct(lacking).colwise().sum();
  return (1 + (ridge_inverse(system, kRidge) * pull).array()).max(0.25).min(4);
}

void Cache::advance(int mode, const Move& move, const Eigen::VectorXd& scale) {
  const Small untouched = grams_[mode] - move.previous_by_previous;
  const Small scaled = untouched * scale.asDiagonal();
  shared_[mode] += move.previous_by_step;
  grams_[mode] += move.previous_by_step + move.previous_by_step.transpose() + move.step_by_step;
  shared_[mode] += scaled - untouched;
  grams_[mode] += scale.asDiagonal() * scaled - untouched;
}

}  // namespace tidecp::cp

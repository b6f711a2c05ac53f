#include "cp/cache.h"

#include "tensor/kernels.h"

namespace tidecp::cp {

tensor::Matrix Cache::mttkrp(int mode, const tensor::Matrix& previous) const {
  tensor::Matrix out;
  tensor::multiply(previous, hadamard(shared_, mode), out);
  return out;
}

void Cache::add_shortfall(int mode, const tensor::Matrix& previous, tensor::Matrix& out) const {
  tensor::multiply_add(previous, hadamard(shared_, mode) - hadamard(grams_, mode), out);
}

void Cache::advance(int mode, const Small& previous_by_step, const Small& step_by_step) {
  grams_[mode] += previous_by_step + previous_by_step.transpose() + step_by_step;
  shared_[mode] += previous_by_step;
}

}  // namespace tidecp::cp

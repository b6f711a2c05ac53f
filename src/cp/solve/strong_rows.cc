// The one function of row_ops.h that passes over matrices of mostly faint rows.

#include "cp/solve/row_ops.h"
#include "tensor/columns/loops.h"

// Rows are held in arrays of vectors, which must have a fixed size.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "cp/solve/strong_rows.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// This must follow those two.
#include "tensor/kernels/row_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tidecp::cp::HWY_NAMESPACE {

// Sets a bit in `words` for each strong row from `first` on.
void mark_strong(const tensor::Matrix& rows, const float* norms, float least, size_t first,
                 std::span<uint32_t> words) {
  const tensor::HWY_NAMESPACE::RowVectors<> vectors(rows.cols());
  for (uint32_t& word : words) {
    uint32_t bits = 0;
    for (size_t i = 0; i < 32 && first < rows.rows(); ++i, ++first) {
      const float* row = rows.row(first).data();
      const uint32_t is_dropped =
          vectors.is_zero(row) | uint32_t{vectors.energy(row, norms) < least};
      bits |= (is_dropped ^ 1) << i;
    }
    word = bits;
  }
}

}  // namespace tidecp::cp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::cp {

HWY_EXPORT(mark_strong);

tensor::LabelSet strong_rows(const tensor::Matrix& rows, const Eigen::VectorXd& weights,
                             double least) {
  constexpr size_t kChunkWords = 256;
  const tensor::Matrix norms = negligible(weights, 0).norms;
  tensor::LabelSet strong(rows.rows());
  parallel_for(tensor::divide_up(strong.words.size(), kChunkWords), [&](size_t chunk, int) {
    HWY_DYNAMIC_DISPATCH(mark_strong)(
        rows, norms.data(), static_cast<float>(least), 32 * chunk * kChunkWords,
        tensor::slice(strong.words, chunk * kChunkWords, kChunkWords));
  });
  return strong;
}

}  // namespace tidecp::cp
#endif

// Products of tall matrices. Factors are mostly zeros, so each band of rows is multiplied either
// densely or from a list of its nonzeros.

#include "tensor/block_kernels.h"
#include "tensor/kernels.h"
#include "tensor/loops.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/dense_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Rows are taken this many at a time, into a buffer that stays in the cache.
constexpr size_t kBandRows = 32;

// A listed element costs about as much as this many in a tile.
constexpr size_t kSparseOneIn = 6;

// C += A B, for eight rows and one vector of columns. Element (i, k) of A is a[i * a_row + k *
// a_step], so A may be transposed. B and C have the same stride.
template <class D, class T>
HWY_INLINE void add_tile(D d, const T* a, size_t a_row, size_t a_step, const T* b, T* c,
                         size_t stride, size_t depth) {
  const auto load = [&](size_t i) HWY_ATTR { return hn::Load(d, c + i * stride); };
  auto c0 = load(0), c1 = load(1), c2 = load(2), c3 = load(3);
  auto c4 = load(4), c5 = load(5), c6 = load(6), c7 = load(7);
  for (size_t k = 0; k < depth; ++k, a += a_step, b += stride) {
    const auto row = hn::Load(d, b);
    size_t i = 0;
    const auto add = [&](auto&... sum) HWY_ATTR {
      ((sum = hn::MulAdd(hn::Set(d, a[i++ * a_row]), row, sum)), ...);
    };
    add(c0, c1, c2, c3, c4, c5, c6, c7);
  }
  size_t i = 0;
  const auto store = [&](auto... sum) HWY_ATTR { (hn::Store(sum, d, c + i++ * stride), ...); };
  store(c0, c1, c2, c3, c4, c5, c6, c7);
}

// Some rows of a matrix. If few of their elements are nonzero, it lists those.
class Band {
 public:
  explicit Band(const Matrix& matrix)
      : matrix_(matrix), places_(kBandRows * matrix.stride()), values_(places_.size()) {}

  // Returns whether they were few enough to list.
  bool scan(size_t first, size_t rows) {
    const hn::CappedTag<float, Matrix::kPadding> d;
    const hn::RebindToUnsigned<decltype(d)> du;
    const size_t stride = matrix_.stride();
    const size_t most = rows * stride / kSparseOneIn;
    nonzero_ = tensor::nonzero_rows(matrix_.row(first).data(), stride, rows);
    size_t size = 0;
    for (uint32_t left = nonzero_; left != 0 && size <= most; left &= left - 1) {
      const size_t i = std::countr_zero(left);
      const float* row = matrix_.row(first + i).data();
      for (size_t j = 0; j < stride; j += hn::Lanes(d)) {
        const auto values = hn::Load(d, row + j);
        const auto kept = hn::Not(hn::Eq(values, hn::Zero(d)));
        const auto places = hn::Add(hn::Iota(du, 0), hn::Set(du, i * Matrix::kMaxColumns + j));
        hn::StoreU(hn::Compress(places, hn::RebindMask(du, kept)), du, &places_[size]);
        hn::StoreU(hn::Compress(values, kept), d, &values_[size]);
        size += hn::CountTrue(d, kept);
      }
    }
    size_ = size;
    return size <= most;
  }

  uint32_t nonzero_rows() const { return nonzero_; }  // A bit for each.
  size_t size() const { return size_; }
  size_t row(size_t k) const { return places_[k] / Matrix::kMaxColumns; }
  size_t column(size_t k) const { return places_[k] % Matrix::kMaxColumns; }
  float value(size_t k) const { return values_[k]; }

 private:
  const Matrix& matrix_;
  Buffer<uint32_t> places_;
  Buffer<float> values_;
  size_t size_ = 0;
  uint32_t nonzero_ = 0;
};

// Adds A'B over some rows to `sums`, which is a.stride() by b.stride(). If `a` is `b`, only the
// upper triangle is sure to be set.
void add_cross(const Matrix& a, const Matrix& b, size_t first, size_t last, double* sums) {
  const hn::CappedTag<double, 8> d;
  const hn::Rebind<float, decltype(d)> df;
  const bool same = &a == &b;
  const size_t stride = b.stride();
  Band band(a);
  Buffer<double> left(kBandRows * a.stride());
  Buffer<double> right(same ? 0 : kBandRows * stride);
  for (; first < last; first += kBandRows) {
    const size_t rows = std::min(kBandRows, last - first);
    const float* from_b = b.row(first).data();
    if (band.scan(first, rows)) {
      for (size_t k = 0; k < band.size(); ++k) {
        const auto value = hn::Set(d, band.value(k));
        const float* row = from_b + band.row(k) * stride;
        double* sum = sums + band.column(k) * stride;
        for (size_t j = 0; j < stride; j += hn::Lanes(d)) {
          hn::Store(
              hn::MulAdd(value, hn::PromoteTo(d, hn::Load(df, row + j)), hn::Load(d, sum + j)), d,
              sum + j);
        }
      }
      continue;
    }
    std::copy_n(a.row(first).data(), rows * a.stride(), left.data());
    if (!same) std::copy_n(from_b, rows * stride, right.data());
    for (size_t i = 0; i < a.cols(); i += 8) {
      for (size_t j = same ? i : 0; j < b.cols(); j += hn::Lanes(d)) {
        add_tile(d, &left[i], 1, a.stride(), &(same ? left : right)[j], sums + i * stride + j,
                 stride, rows);
      }
    }
  }
}

// Sets some rows of `out` to those of A B, or adds them.
void multiply_rows(const Matrix& a, const Matrix& b, size_t first, size_t last, bool add,
                   Matrix& out) {
  const hn::CappedTag<float, Matrix::kPadding> d;
  const size_t stride = b.stride();
  Band band(a);
  Buffer<float> left(kBandRows * a.stride(), 0.0F);
  Buffer<float> sums(kBandRows * stride, 0.0F);
  for (; first < last; first += kBandRows) {
    const size_t rows = std::min(kBandRows, last - first);
    float* target = out.row(first).data();
    const bool is_sparse = band.scan(first, rows);
    if (!is_sparse) std::copy_n(a.row(first).data(), rows * a.stride(), left.data());
    if (!add) {
      uint32_t stale =
          &out == &a ? band.nonzero_rows() : tensor::nonzero_rows(target, stride, rows);
      for (; stale != 0; stale &= stale - 1) {
        float* row = target + std::countr_zero(stale) * stride;
        for (size_t j = 0; j < stride; j += hn::Lanes(d)) hn::Store(hn::Zero(d), d, row + j);
      }
    }
    if (is_sparse) {
      for (size_t k = 0; k < band.size(); ++k) {
        const auto value = hn::Set(d, band.value(k));
        const float* row = b.row(band.column(k)).data();
        float* sum = target + band.row(k) * stride;
        for (size_t j = 0; j < stride; j += hn::Lanes(d)) {
          hn::Store(hn::MulAdd(value, hn::Load(d, row + j), hn::Load(d, sum + j)), d, sum + j);
        }
      }
      continue;
    }
    // Tiles are whole, so the last rows of the matrix go through a buffer.
    float* sum = rows == kBandRows ? target : sums.data();
    if (sum != target) std::copy_n(target, rows * stride, sum);
    for (size_t i = 0; i < rows; i += 8) {
      for (size_t j = 0; j < b.cols(); j += hn::Lanes(d)) {
        add_tile(d, &left[i * a.stride()], a.stride(), 1, b.data() + j, sum + i * stride + j,
                 stride, a.cols());
      }
    }
    if (sum != target) std::copy_n(sum, rows * stride, target);
  }
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(add_cross);
HWY_EXPORT(multiply_rows);

namespace {

// Shares out rows in a way that does not depend on timing.
class Parts {
 public:
  explicit Parts(size_t rows)
      : rows_(rows), size_(std::clamp<size_t>(rows / kLeastRows, 1, 2 * thread_count())) {}

  size_t size() const { return size_; }
  size_t first(size_t part) const { return rows_ * part / size_; }

 private:
  static constexpr size_t kLeastRows = 1024;

  size_t rows_;
  size_t size_;
};

void multiply_into(const Matrix& a, const Eigen::MatrixXd& b, bool add, Matrix& out) {
  check(b.rows() == a.cols() && out.rows() == a.rows() && out.cols() == b.cols(), "shapes agree");
  Matrix padded(b.rows(), b.cols());
  for (Eigen::Index i = 0; i < b.rows(); ++i) {
    for (Eigen::Index j = 0; j < b.cols(); ++j) padded(i, j) = static_cast<float>(b(i, j));
  }
  const Parts parts(a.rows());
  parallel_for(parts.size(), [&](size_t part, int /*slot*/) {
    HWY_DYNAMIC_DISPATCH(multiply_rows)(a, padded, parts.first(part), parts.first(part + 1), add,
                                        out);
  });
}

}  // namespace

Eigen::MatrixXd cross(const Matrix& a, const Matrix& b) {
  check(a.rows() == b.rows(), "both matrices have the same rows");
  const Parts parts(a.rows());
  std::vector<Buffer<double>> sums(parts.size());
  parallel_for(parts.size(), [&](size_t part, int /*slot*/) {
    sums[part].assign(a.stride() * b.stride(), 0.0);
    HWY_DYNAMIC_DISPATCH(add_cross)(a, b, parts.first(part), parts.first(part + 1),
                                    sums[part].data());
  });
  Eigen::MatrixXd product = Eigen::MatrixXd::Zero(a.cols(), b.cols());
  for (const Buffer<double>& sum : sums) {
    const Eigen::Map<const Eigen::MatrixXd> transposed(sum.data(), b.stride(), a.stride());
    product += transposed.topLeftCorner(b.cols(), a.cols()).transpose();
  }
  if (&a == &b) return product.selfadjointView<Eigen::Upper>();
  return product;
}

Eigen::MatrixXd gram(const Matrix& a) { return cross(a, a); }

void multiply(const Matrix& a, const Eigen::MatrixXd& b, Matrix& out) {
  if (out.rows() == a.rows() && out.cols() == b.cols()) return multiply_into(a, b, false, out);
  Matrix product(a.rows(), b.cols());
  multiply_into(a, b, false, product);
  out = std::move(product);
}

void multiply_add(const Matrix& a, const Eigen::MatrixXd& b, Matrix& out) {
  multiply_into(a, b, true, out);
}

}  // namespace tidecp::tensor
#endif

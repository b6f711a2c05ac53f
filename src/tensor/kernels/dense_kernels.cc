// Products of tall matrices. Factors are mostly zeros, so each band of rows is multiplied either
// densely or from a list of its nonzeros.

#include "tensor/columns/loops.h"
#include "tensor/kernels/block_kernels.h"
#include "tensor/kernels/kernels.h"
#include "tensor/kernels/nonnegative.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/kernels/dense_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Rows are taken this many at a time, into a buffer that stays in the cache.
constexpr size_t kBandRows = 32;

// A listed element costs about as much as this many in a tile.
constexpr size_t kSparseOneIn = 6;

// C += A B, for four rows and two vectors of columns, or with kVectors of 1, eight rows and one.
// Element (i, k) of A is a[i * a_row + k * a_step], so A may be transposed. B and C have the same
// stride.
template <int kVectors, class D, class T>
HWY_INLINE void add_tile(D d, const T* a, size_t a_row, size_t a_step, const T* b, T* c,
                         size_t stride, size_t depth) {
  const auto column = [&](size_t i) HWY_ATTR { return i % kVectors * hn::Lanes(d); };
  const auto place = [&](size_t i) HWY_ATTR { return c + i / kVectors * stride + column(i); };
  const auto load = [&](size_t i) HWY_ATTR { return hn::Load(d, place(i)); };
  auto c0 = load(0), c1 = load(1), c2 = load(2), c3 = load(3);
  auto c4 = load(4), c5 = load(5), c6 = load(6), c7 = load(7);
  HWY_UNROLL(4) for (size_t k = 0; k < depth; ++k, a += a_step, b += stride) {
    size_t i = 0;
    const auto add = [&](auto&... sum) HWY_ATTR {
      ((sum = hn::MulAdd(hn::Set(d, a[i / kVectors * a_row]), hn::Load(d, b + column(i)), sum),
        ++i),
       ...);
    };
    add(c0, c1, c2, c3, c4, c5, c6, c7);
  }
  size_t i = 0;
  const auto store = [&](auto... sum) HWY_ATTR { (hn::Store(sum, d, place(i++)), ...); };
  store(c0, c1, c2, c3, c4, c5, c6, c7);
}

// The same for eight rows, and the columns from `first` to before `end`.
template <class D, class T>
HWY_INLINE void add_strip(D d, const T* a, size_t a_row, size_t a_step, const T* b, T* c,
                          size_t stride, size_t depth, size_t first, size_t end) {
  for (; first + hn::Lanes(d) < end; first += 2 * hn::Lanes(d)) {
    for (const size_t i : {0, 4}) {
      add_tile<2>(d, a + i * a_row, a_row, a_step, b + first, c + i * stride + first, stride,
                  depth);
    }
  }
  if (first < end) add_tile<1>(d, a, a_row, a_step, b + first, c + first, stride, depth);
}

// Calls visitor(i) for each bit that is set.
template <class Visitor>
HWY_INLINE void for_each_bit(uint32_t bits, Visitor visitor) {
  for (; bits != 0; bits &= bits - 1) visitor(std::countr_zero(bits));
}

// Some rows of a matrix. If few of their elements are nonzero, it lists those.
class Band {
 public:
  explicit Band(const Matrix& shape)
      : cols_(shape.cols()),
        stride_(shape.stride()),
        places_(kBandRows * stride_),
        values_(places_.size()) {}

  // Returns whether they were few enough to list. Only the rows with a bit in `nonzero` are read.
  bool scan(const float* first, size_t rows, uint32_t nonzero) {
    const hn::CappedTag<float, Matrix::kPadding> d;
    const hn::RebindToUnsigned<decltype(d)> du;
    const size_t cols = cols_;
    const size_t stride = stride_;
    const size_t most = rows * stride / kSparseOneIn;
    size_t size = 0;
    for (uint32_t left = nonzero; left != 0 && size <= most; left &= left - 1) {
      const size_t i = std::countr_zero(left);
      for (size_t j = 0; j < cols; j += hn::Lanes(d)) {
        const auto values = hn::Load(d, first + i * stride + j);
        // The padding is not zero if its row was once multiplied by infinity.
        const auto kept = hn::AndNot(hn::Eq(values, hn::Zero(d)), hn::FirstN(d, cols - j));
        const auto places = hn::Add(hn::Iota(du, 0), hn::Set(du, i * Matrix::kMaxColumns + j));
        hn::StoreU(hn::Compress(places, hn::RebindMask(du, kept)), du, &places_[size]);
        hn::StoreU(hn::Compress(values, kept), d, &values_[size]);
        size += hn::CountTrue(d, kept);
      }
    }
    size_ = size;
    return size <= most;
  }

  size_t size() const { return size_; }
  size_t row(size_t k) const { return places_[k] / Matrix::kMaxColumns; }
  size_t column(size_t k) const { return places_[k] % Matrix::kMaxColumns; }
  float value(size_t k) const { return values_[k]; }

 private:
  size_t cols_;
  size_t stride_;
  Buffer<uint32_t> places_;
  Buffer<float> values_;
  size_t size_ = 0;
};

// Adds A'B to `sums`, which is a.stride() by b.stride(), a band at a time. If the bands are the
// same, only the upper triangle is sure to be set. Of the matrices it reads only the shapes.
class Crosser {
 public:
  Crosser(const Matrix& a, const Matrix& b, double* sums)
      : a_(a), b_(b), sums_(sums), band_(a), wide_(kBandRows * (a.stride() + b.stride())) {}

  void add(const float* a, const float* b, size_t rows, uint32_t nonzero) {
    const hn::CappedTag<double, 8> d;
    const hn::Rebind<float, decltype(d)> df;
    const size_t stride = b_.stride();
    if (band_.scan(a, rows, nonzero)) {
      for (size_t k = 0; k < band_.size(); ++k) {
        const auto value = hn::Set(d, band_.value(k));
        const float* row = b + band_.row(k) * stride;
        double* sum = sums_ + band_.column(k) * stride;
        for (size_t j = 0; j < stride; j += hn::Lanes(d)) {
          const auto wide = hn::PromoteTo(d, hn::Load(df, row + j));
          hn::Store(hn::MulAdd(value, wide, hn::Load(d, sum + j)), d, sum + j);
        }
      }
      return;
    }
    double* left = wide_.data();
    double* right = a == b ? left : left + kBandRows * a_.stride();
    std::copy_n(a, rows * a_.stride(), left);
    if (a != b) std::copy_n(b, rows * stride, right);
    for (size_t i = 0; i < a_.cols(); i += 8) {
      add_strip(d, left + i, 1, a_.stride(), right, sums_ + i * stride, stride, rows,
                a == b ? i : 0, b_.cols());
    }
  }

 private:
  const Matrix& a_;
  const Matrix& b_;
  double* sums_;
  Band band_;
  Buffer<double> wide_;
};

// Multiplies a band at a time by B, into a buffer. Of `a` it reads only the shape.
class Multiplier {
 public:
  Multiplier(const Matrix& a, const Matrix& b)
      : a_(a), b_(b), band_(a), last_(kBandRows, a.cols()), product_(kBandRows, b.cols()) {}

  // Rows with no bit in `nonzero` come out as zeros.
  float* times(const float* a, size_t rows, uint32_t nonzero) {
    const hn::CappedTag<float, Matrix::kPadding> d;
    const size_t stride = b_.stride();
    float* product = product_.data();
    for_each_bit(std::exchange(stale_, nonzero), [&](size_t i) HWY_ATTR {
      for (size_t j = 0; j < stride; j += hn::Lanes(d))
        hn::Store(hn::Zero(d), d, product + i * stride + j);
    });
    if (band_.scan(a, rows, nonzero)) {
      for (size_t k = 0; k < band_.size(); ++k) {
        const auto value = hn::Set(d, band_.value(k));
        const float* row = b_.row(band_.column(k)).data();
        float* sum = product + band_.row(k) * stride;
        for (size_t j = 0; j < stride; j += hn::Lanes(d)) {
          hn::Store(hn::MulAdd(value, hn::Load(d, row + j), hn::Load(d, sum + j)), d, sum + j);
        }
      }
      return product;
    }
    // Tiles are whole, so the last rows of the matrix go through a buffer.
    if (rows < kBandRows) {
      std::copy_n(a, rows * a_.stride(), last_.data());
      a = last_.data();
    }
    stale_ = ~0U;
    for (size_t i = 0; i < rows; i += 8) {
      add_strip(d, a + i * a_.stride(), a_.stride(), 1, b_.data(), product + i * stride, stride,
                a_.cols(), 0, b_.cols());
    }
    return product;
  }

 private:
  const Matrix& a_;
  const Matrix& b_;
  Band band_;
  Matrix last_;
  Matrix product_;
  uint32_t stale_ = 0;  // The rows of the product that may not be zeros.
};

// Copies the rows that have a bit, or adds them.
HWY_INLINE void put_rows(const float* from, size_t stride, uint32_t rows, bool add, float* to) {
  const hn::CappedTag<float, Matrix::kPadding> d;
  for_each_bit(rows, [&](size_t i) HWY_ATTR {
    for (size_t j = i * stride; j < (i + 1) * stride; j += hn::Lanes(d)) {
      const auto row = hn::Load(d, from + j);
      hn::Store(add ? hn::Add(row, hn::Load(d, to + j)) : row, d, to + j);
    }
  });
}

// The sum of the elementwise product of the rows that have a bit.
HWY_INLINE double dot_rows(const float* a, const float* b, size_t stride, uint32_t rows) {
  const hn::CappedTag<double, 8> d;
  const hn::Rebind<float, decltype(d)> df;
  const auto wide = [&](const float* at) HWY_ATTR { return hn::PromoteTo(d, hn::Load(df, at)); };
  auto sum = hn::Zero(d);
  for_each_bit(rows, [&](size_t i) HWY_ATTR {
    auto row = hn::Zero(d);
    for (size_t j = i * stride; j < (i + 1) * stride; j += hn::Lanes(d))
      row = hn::MulAdd(wide(a + j), wide(b + j), row);
    sum = hn::Add(sum, row);
  });
  return hn::GetLane(hn::SumOfLanes(d, sum));
}

HWY_INLINE void sparsify_band(float* first, uint32_t rows, const Negligible& negligible) {
  const hn::CappedTag<float, Matrix::kPadding> d;
  const size_t stride = negligible.norms.stride();
  const float* norms = negligible.norms.data();
  const auto share = hn::Set(d, negligible.share);
  const auto always = hn::Set(d, negligible.always);
  const auto never = hn::Set(d, negligible.never);
  for_each_bit(rows, [&](size_t i) HWY_ATTR {
    float* row = first + i * stride;
    const auto size = [&](size_t j) HWY_ATTR {
      return hn::Mul(hn::Abs(hn::Load(d, row + j)), hn::Load(d, norms + j));
    };
    auto largest = hn::Zero(d);
    for (size_t j = 0; j < stride; j += hn::Lanes(d)) largest = hn::Max(largest, size(j));
    const auto least = hn::Min(hn::Max(hn::Mul(share, hn::MaxOfLanes(d, largest)), always), never);
    for (size_t j = 0; j < stride; j += hn::Lanes(d))
      hn::Store(hn::IfThenElseZero(hn::Gt(size(j), least), hn::Load(d, row + j)), d, row + j);
  });
}

// Calls body(first row, rows, a bit for each that is nonzero) for each band of a part of `a`.
template <class Body>
HWY_INLINE void for_each_band(const Matrix& a, size_t first, size_t last, Body body) {
  for (; first < last; first += kBandRows) {
    const size_t rows = std::min(kBandRows, last - first);
    body(first, rows, tensor::nonzero_rows(a.row(first).data(), a.stride(), rows));
  }
}

void cross_part(const Matrix& a, const Matrix& b, size_t first, size_t last, double* sums) {
  Crosser crosser(a, b, sums);
  for_each_band(a, first, last, [&](size_t at, size_t rows, uint32_t nonzero) HWY_ATTR {
    crosser.add(a.row(at).data(), b.row(at).data(), rows, nonzero);
  });
}

void multiply_part(const Matrix& a, const Matrix& b, size_t first, size_t last, bool add,
                   Matrix& out) {
  Multiplier multiplier(a, b);
  for_each_band(a, first, last, [&](size_t at, size_t rows, uint32_t nonzero) HWY_ATTR {
    float* target = out.row(at).data();
    const uint32_t stale = add || &out == &a ? 0 : tensor::nonzero_rows(target, b.stride(), rows);
    put_rows(multiplier.times(a.row(at).data(), rows, nonzero), b.stride(), nonzero | stale, add,
             target);
  });
}

void sparsify_part(Matrix& a, size_t first, size_t last, const Negligible& negligible) {
  for_each_band(a, first, last, [&](size_t at, size_t /*rows*/, uint32_t nonzero) HWY_ATTR {
    sparsify_band(a.row(at).data(), nonzero, negligible);
  });
}

// solve_band(sums, rows, nonzero) returns a band's solution, as Multiplier::times() does.
template <class SolveBand>
HWY_INLINE void solve_bands(const Matrix& sums, SolveBand solve_band, const Negligible* negligible,
                            size_t first, size_t last, Matrix& out, double* gram, Solved& solved) {
  const size_t stride = sums.stride();
  Crosser crosser(out, out, gram);
  for_each_band(sums, first, last, [&](size_t at, size_t rows, uint32_t nonzero) HWY_ATTR {
    const float* sum = sums.row(at).data();
    float* target = out.row(at).data();
    const uint32_t stale = &out == &sums ? 0 : tensor::nonzero_rows(target, stride, rows);
    float* solution = solve_band(sum, rows, nonzero);
    if (negligible != nullptr) sparsify_band(solution, nonzero, *negligible);
    solved.inner_before += dot_rows(sum, target, stride, nonzero & stale);
    solved.inner += dot_rows(sum, solution, stride, nonzero);
    crosser.add(solution, solution, rows, nonzero);
    put_rows(solution, stride, nonzero | stale, false, target);
  });
}

void solve_part(const Matrix& sums, const Matrix& inverse, const Negligible* negligible,
                size_t first, size_t last, Matrix& out, double* gram, Solved& solved) {
  Multiplier multiplier(sums, inverse);
  const auto solve_band = [&](const float* band, size_t rows, uint32_t nonzero)
                              HWY_ATTR { return multiplier.times(band, rows, nonzero); };
  solve_bands(sums, solve_band, negligible, first, last, out, gram, solved);
}

void solve_nonnegative_part(const Matrix& sums, const Eigen::MatrixXd& normal,
                            const Negligible* negligible, size_t first, size_t last, Matrix& out,
                            double* gram, Solved& solved) {
  NonnegativeSolver solver(normal, negligible);
  Matrix solution(kBandRows, sums.cols());
  uint32_t stale = 0;
  const auto solve_band = [&](const float* band, size_t /*rows*/, uint32_t nonzero) HWY_ATTR {
    for_each_bit(std::exchange(stale, nonzero) & ~nonzero,
                 [&](size_t i) { std::ranges::fill(solution.row(i), 0.0F); });
    for_each_bit(nonzero,
                 [&](size_t i) { solver.solve(band + i * sums.stride(), solution.row(i).data()); });
    return solution.data();
  };
  solve_bands(sums, solve_band, negligible, first, last, out, gram, solved);
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(cross_part);
HWY_EXPORT(multiply_part);
HWY_EXPORT(sparsify_part);
HWY_EXPORT(solve_part);
HWY_EXPORT(solve_nonnegative_part);

namespace {

// Shares out rows in a way that does not depend on timing.
class Parts {
 public:
  explicit Parts(size_t rows)
      : rows_(rows), size_(std::clamp<size_t>(rows / kLeastRows, 1, 4 * threads_at_hand())) {}

  size_t size() const { return size_; }
  size_t first(size_t part) const { return rows_ * part / size_; }

 private:
  static constexpr size_t kLeastRows = 1024;

  size_t rows_;
  size_t size_;
};

// One matrix goes by columns and the other by rows, so it takes a cache line of rows at a time.
Matrix in_floats(const Eigen::MatrixXd& small) {
  Matrix padded(small.rows(), small.cols());
  for (Eigen::Index first = 0; first < small.rows(); first += 8) {
    const Eigen::Index end = std::min(first + 8, small.rows());
    for (Eigen::Index j = 0; j < small.cols(); ++j) {
      for (Eigen::Index i = first; i < end; ++i) padded(i, j) = static_cast<float>(small(i, j));
    }
  }
  return padded;
}

void multiply_into(const Matrix& a, const Eigen::MatrixXd& b, bool add, Matrix& out) {
  check(b.rows() == a.cols() && out.rows() == a.rows() && out.cols() == b.cols(), "shapes agree");
  const Matrix padded = in_floats(b);
  const Parts parts(a.rows());
  parallel_for(parts.size(), [&](size_t part, int /*slot*/) {
    HWY_DYNAMIC_DISPATCH(multiply_part)(a, padded, parts.first(part), parts.first(part + 1), add,
                                        out);
  });
}

// A'B, of which add(part, sums) adds a part's share as a Crosser does.
Eigen::MatrixXd cross_by(const Parts& parts, const Matrix& a, const Matrix& b,
                         absl::FunctionRef<void(size_t part, double* sums)> add) {
  std::vector<Buffer<double>> sums(parts.size());
  parallel_for(parts.size(), [&](size_t part, int /*slot*/) {
    sums[part].assign(a.stride() * b.stride(), 0.0);
    add(part, sums[part].data());
  });
  Eigen::MatrixXd transposed = Eigen::MatrixXd::Zero(b.cols(), a.cols());
  for (const Buffer<double>& sum : sums) {
    const Eigen::Map<const Eigen::MatrixXd> padded(sum.data(), b.stride(), a.stride());
    transposed += padded.topLeftCorner(b.cols(), a.cols());
  }
  if (&a == &b) return transposed.selfadjointView<Eigen::Lower>();
  return transposed.transpose();
}

// Runs one of the solve_part functions on all rows.
template <class System>
Solved solve_by(auto solve_part, const Matrix& sums, const System& system,
                const Negligible* negligible, Matrix& out) {
  check(out.rows() == sums.rows() && out.cols() == sums.cols() && system.rows() == sums.cols() &&
            system.cols() == sums.cols(),
        "shapes agree");
  const Parts parts(sums.rows());
  std::vector<Solved> shares(parts.size());
  Solved solved{cross_by(parts, out, out, [&](size_t part, double* gram) {
    Solved share;
    solve_part(sums, system, negligible, parts.first(part), parts.first(part + 1), out, gram,
               share);
    shares[part] = share;
  })};
  for (const Solved& share : shares) {
    solved.inner_before += share.inner_before;
    solved.inner += share.inner;
  }
  return solved;
}

}  // namespace

Eigen::MatrixXd cross(const Matrix& a, const Matrix& b) {
  check(a.rows() == b.rows(), "both matrices have the same rows");
  const Parts parts(a.rows());
  return cross_by(parts, a, b, [&](size_t part, double* sums) {
    HWY_DYNAMIC_DISPATCH(cross_part)(a, b, parts.first(part), parts.first(part + 1), sums);
  });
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

void sparsify(Matrix& a, const Negligible& negligible) {
  check(negligible.norms.cols() == a.cols(), "there is a norm for each column");
  const Parts parts(a.rows());
  parallel_for(parts.size(), [&](size_t part, int /*slot*/) {
    HWY_DYNAMIC_DISPATCH(sparsify_part)(a, parts.first(part), parts.first(part + 1), negligible);
  });
}

Solved solve(const Matrix& sums, const Eigen::MatrixXd& inverse, const Negligible* negligible,
             Matrix& out) {
  return solve_by(HWY_DYNAMIC_DISPATCH(solve_part), sums, in_floats(inverse), negligible, out);
}

Solved solve_nonnegative(const Matrix& sums, const Eigen::MatrixXd& normal,
                         const Negligible* negligible, Matrix& out) {
  return solve_by(HWY_DYNAMIC_DISPATCH(solve_nonnegative_part), sums, normal, negligible, out);
}

}  // namespace tidecp::tensor
#endif

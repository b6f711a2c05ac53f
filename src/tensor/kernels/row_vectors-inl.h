// Vector operations on single rows, for code that Highway compiles for each kind of processor.

#if defined(TIDECP_TENSOR_ROW_VECTORS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDECP_TENSOR_ROW_VECTORS_INL_H
#undef TIDECP_TENSOR_ROW_VECTORS_INL_H
#else
#define TIDECP_TENSOR_ROW_VECTORS_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>

#include "tensor/kernels/kernels.h"

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

struct alignas(64) Row : std::array<float, Matrix::kMaxColumns> {};

// A pointer is to a row that is aligned and padded as those of a Matrix are.
// Unless `kCols` is 0 it is the number of columns, and loops are unrolled.
template <size_t kCols = 0>
class RowVectors {
 public:
  explicit RowVectors(size_t cols) : any_cols_(cols) {}

  size_t cols() const { return kCols > 0 ? kCols : any_cols_; }
  size_t stride() const { return (cols() + kLine - 1) / kLine * kLine; }

  // The row may be null.
  HWY_INLINE void fetch(const float* row) const {
    for (size_t j = 0; row != nullptr && j < stride(); j += kLine) __builtin_prefetch(row + j);
  }

  // Null stands for zeros.
  HWY_INLINE void set(const float* from, Row& to) const {
    if (from == nullptr) return write(to, [](size_t) HWY_ATTR { return hn::Zero(kD); });
    write(to, [&](size_t j) HWY_ATTR { return at(from, j); });
  }

  HWY_INLINE void store(const Row& from, float* to) const {
    each([&](size_t j) HWY_ATTR { hn::Store(at(from.data(), j), kD, to + j); });
  }

  HWY_INLINE void add(const float* from, Row& to) const {
    write(to, [&](size_t j) HWY_ATTR { return hn::Add(at(from, j), at(to.data(), j)); });
  }

  // to += from * weights
  HWY_INLINE void add_scaled(const float* from, const float* weights, Row& to) const {
    write(to, [&](size_t j)
                  HWY_ATTR { return hn::MulAdd(at(from, j), at(weights, j), at(to.data(), j)); });
  }

  // to += (a - b) * weights
  HWY_INLINE void add_difference(const float* a, const float* b, const float* weights,
                                 Row& to) const {
    write(to, [&](size_t j) HWY_ATTR {
      return hn::MulAdd(hn::Sub(at(a, j), at(b, j)), at(weights, j), at(to.data(), j));
    });
  }

  // to += row B, which skips the zeros of the row.
  HWY_INLINE void add_product(const Row& row, const Matrix& b, Row& to) const {
    std::array<uint64_t, kMostWords> nonzeros;
    for (size_t word = 0; 64 * word < cols(); ++word) nonzeros[word] = nonzero_bits(row, word);
    size_t first = 0;
    for (; first + kPanel * kLanes <= stride(); first += kPanel * kLanes)
      add_panel<kPanel>(row, nonzeros, b, first, to);
    for (; first + kNarrow * kLanes <= stride(); first += kNarrow * kLanes)
      add_panel<kNarrow>(row, nonzeros, b, first, to);
    for (; first < stride(); first += kLanes) add_panel<1>(row, nonzeros, b, first, to);
  }

  // sums += a * b, in doubles, for as many as there are columns.
  HWY_INLINE void add_wide_products(const Row& a, const Row& b, double* sums) const {
    const hn::CappedTag<double, 8> wide;
    const hn::Rebind<float, decltype(wide)> narrow;
    const auto widened = [&](const Row& row, size_t j)
                             HWY_ATTR { return hn::PromoteTo(wide, hn::Load(narrow, &row[j])); };
    size_t j = 0;
    for (; j + hn::Lanes(wide) <= cols(); j += hn::Lanes(wide))
      hn::StoreU(hn::MulAdd(widened(a, j), widened(b, j), hn::LoadU(wide, sums + j)), wide,
                 sums + j);
    for (; j < cols(); ++j) sums[j] += double{a[j]} * b[j];
  }

  // The sum of the squares of row * weights, or of the row.
  HWY_INLINE float energy(const float* row, const float* weights) const {
    return sum_of_squares([&](size_t j) HWY_ATTR { return hn::Mul(at(row, j), at(weights, j)); });
  }
  HWY_INLINE float energy(const float* row) const {
    return sum_of_squares([&](size_t j) HWY_ATTR { return at(row, j); });
  }

  HWY_INLINE bool is_zero(const float* row) const {
    auto any = hn::Zero(kD);
    each([&](size_t j) HWY_ATTR { any = hn::Or(any, at(row, j)); });
    return hn::AllTrue(kD, hn::Eq(any, hn::Zero(kD)));
  }

  // Writes the columns in which either row is nonzero, and returns how many there are.
  HWY_INLINE size_t list_nonzeros(const Row& a, const Row& b, uint16_t* columns) const {
    size_t count = 0;
    for (size_t word = 0; 64 * word < cols(); ++word) {
      for (uint64_t bits = nonzero_bits(a, word) | nonzero_bits(b, word); bits != 0;
           bits &= bits - 1)
        columns[count++] = 64 * word + std::countr_zero(bits);
    }
    return count;
  }

  HWY_INLINE void sparsify(Row& row, const Negligible& negligible) const {
    const auto size = [&](size_t j) HWY_ATTR {
      return hn::Mul(hn::Abs(at(row.data(), j)), at(negligible.norms.data(), j));
    };
    auto largest = hn::Zero(kD);
    each([&](size_t j) HWY_ATTR { largest = hn::Max(largest, size(j)); });
    const auto share = hn::Mul(hn::Set(kD, negligible.share), hn::MaxOfLanes(kD, largest));
    const auto least =
        hn::Min(hn::Max(share, hn::Set(kD, negligible.always)), hn::Set(kD, negligible.never));
    write(row, [&](size_t j) HWY_ATTR {
      return hn::IfThenElseZero(hn::Gt(size(j), least), at(row.data(), j));
    });
  }

 private:
  static constexpr size_t kLine = Matrix::kPadding;
  static constexpr hn::CappedTag<float, kLine> kD{};
  static constexpr size_t kLanes = hn::MaxLanes(kD);
  static constexpr size_t kPanel = 8;  // Vectors that are summed in registers,
  static constexpr size_t kNarrow = std::min(2 * kLine / kLanes, kPanel);  // or else so many.
  static constexpr size_t kMostWords = Matrix::kMaxColumns / 64;
  using Vector = hn::Vec<decltype(kD)>;

  static HWY_INLINE Vector at(const float* row, size_t j) { return hn::Load(kD, row + j); }

  // The empty statement keeps the compiler from calling memset or memcpy for so few bytes.
  template <class Visit>
  HWY_INLINE void each(Visit visit) const {
    if constexpr (kCols > 0) {
      for (size_t j = 0; j < stride(); j += kLanes) visit(j);
      return;
    }
    HWY_UNROLL(1) for (size_t first = 0, end = stride(); first < end; first += kLine) {
      for (size_t j = 0; j < kLine; j += kLanes) visit(first + j);
      asm volatile("");
    }
  }

  template <class VectorAt>
  HWY_INLINE void write(Row& to, VectorAt vector_at) const {
    each([&](size_t j) HWY_ATTR { hn::Store(vector_at(j), kD, to.data() + j); });
  }

  template <class VectorAt>
  HWY_INLINE float sum_of_squares(VectorAt vector_at) const {
    auto sum = hn::Zero(kD);
    each([&](size_t j) HWY_ATTR {
      const Vector some = vector_at(j);
      sum = hn::MulAdd(some, some, sum);
    });
    return hn::GetLane(hn::SumOfLanes(kD, sum));
  }

  // For 64 columns. The padding may not be zero, if the row was once multiplied by infinity.
  HWY_INLINE uint64_t nonzero_bits(const Row& row, size_t word) const {
    const size_t count = std::min<size_t>(cols() - 64 * word, 64);
    uint64_t zeros = 0;
    for (size_t j = 0; j < count; j += kLanes) {
      uint64_t bits = 0;
      hn::StoreMaskBits(kD, hn::Eq(at(row.data(), 64 * word + j), hn::Zero(kD)),
                        reinterpret_cast<uint8_t*>(&bits));
      zeros |= bits << j;
    }
    return ~zeros & ~uint64_t{0} >> (64 - count);
  }

  template <size_t kVectors>
  HWY_INLINE void add_panel(const Row& row, std::span<const uint64_t> nonzeros, const Matrix& b,
                            size_t first, Row& to) const {
    std::array<Vector, kVectors> sums;
    for (size_t v = 0; v < kVectors; ++v) sums[v] = at(to.data(), first + v * kLanes);
    for (size_t word = 0; 64 * word < cols(); ++word) {
      for (uint64_t bits = nonzeros[word]; bits != 0; bits &= bits - 1) {
        const size_t column = 64 * word + std::countr_zero(bits);
        const float* line = b.data() + column * stride() + first;
        for (size_t v = 0; v < kVectors; ++v)
          sums[v] = hn::MulAdd(hn::Set(kD, row[column]), at(line, v * kLanes), sums[v]);
      }
    }
    for (size_t v = 0; v < kVectors; ++v) hn::Store(sums[v], kD, to.data() + first + v * kLanes);
  }

  size_t any_cols_;
};

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

#include "tensor/term_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/term_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kLineFloats = 16;

template <int kModes>
void append(const Block& block, uint32_t stride, Terms& terms) {
  const hn::CappedTag<Index, 16> d;
  const hn::RebindToFloat<decltype(d)> df;
  const size_t size = block.size;
  const size_t held = terms.size;
  const auto last = hn::Set(d, held + size - 1);
  size_t slices = terms.slices.size;
  size_t fibers = terms.fibers.size;
  for (size_t i = 0; i < size; i += hn::Lanes(d)) {
    const auto cells = hn::Add(hn::Iota(d, 0), hn::Set(d, held + i));
    const auto list = [&](auto same, Terms::Column& lasts, size_t& count) HWY_ATTR {
      const auto ends = hn::AndNot(same, hn::Lt(cells, last));
      hn::StoreU(hn::Compress(cells, ends), d, &lasts[count]);
      count += hn::CountTrue(d, ends);
    };
    auto same = hn::Eq(cells, cells);
    for (int k = 0; k < kModes; ++k) {
      const Index* at = &block.index[k][i];
      hn::StoreU(hn::Mul(hn::Load(d, at), hn::Set(d, stride / 2)), d, &terms.offsets[k][held + i]);
      if (k + 1 < kModes) same = hn::And(same, hn::Eq(hn::Load(d, at), hn::LoadU(d, at + 1)));
      if (k == 0) list(same, terms.slices.lasts, slices);
    }
    list(same, terms.fibers.lasts, fibers);
    hn::StoreU(hn::Load(df, &block.value[i]), df, &terms.values[held + i]);
  }
  terms.slices.lasts[slices] = terms.fibers.lasts[fibers] = held + size - 1;
  terms.slices.size = slices + 1;
  terms.fibers.size = fibers + 1;
  terms.size = held + size;
}

void append_terms(const Block& block, const Operands& factors, Terms& terms) {
  if (factors.modes == 3) return append<3>(block, factors.stride, terms);
  if (factors.modes == 4) return append<4>(block, factors.stride, terms);
  append<5>(block, factors.stride, terms);
}

// Columns of every mode's rows, one or two vectors wide. Those of `kMode` are the output.
template <int kVectors, int kModes, int kMode>
class Panel {
 public:
  Panel(const Operands& factors, float* out, size_t column) : out_(out + column) {
    for (int k = 0; k < kModes; ++k) rows_[k] = k == kMode ? out_ : factors.rows[k] + column;
  }

  // A row that is not fetched ahead stalls all that follows it. The last mode's are few.
  HWY_INLINE void add(const Terms& terms, const Terms& next) const {
    const auto fetch_cell = [&](size_t i) HWY_ATTR {
      for (int k = 1; k + 1 < kModes; ++k) fetch(next, k, i);
    };
    for (size_t i = 0; i < next.slices.size; ++i) fetch(next, 0, next.slices.lasts[i]);
    if (2 * terms.fibers.size < terms.size) {
      const auto fetch_fiber = [&](size_t i) HWY_ATTR { fetch_cell(next.fibers.lasts[i]); };
      add_groups<kModes - 1>(terms, terms.fibers, fetch_fiber, [](size_t /*i*/) {});
      for (size_t i = terms.fibers.size; i < next.fibers.size; ++i) fetch_fiber(i);
    } else {
      add_groups<1>(terms, terms.slices, [](size_t /*i*/) {}, fetch_cell);
      for (size_t i = terms.size; i < next.size; ++i) fetch_cell(i);
    }
  }

 private:
  using D = hn::CappedTag<float, kLineFloats>;
  using V = hn::Vec<D>;

  // With one vector, `high` repeats `low`, and compiles to nothing.
  static HWY_INLINE size_t second() { return (kVectors - 1) * hn::Lanes(D()); }

  HWY_INLINE void fetch(const Terms& terms, int k, size_t i) const {
    const float* row = rows_[k] + size_t{2} * terms.offsets[k][i];
    for (size_t at = 0; at <= second(); at += kLineFloats) __builtin_prefetch(row + at);
  }

  // By cell i's input rows, in the modes from `kFirst` to before `kEnd`.
  template <int kFirst, int kEnd>
  HWY_INLINE void multiply(const Terms& terms, size_t i, V& low, V& high) const {
    for (int k = kFirst; k < kEnd; ++k) {
      if (k == kMode) continue;
      const float* row = rows_[k] + size_t{2} * terms.offsets[k][i];
      low = hn::Mul(low, hn::Load(D(), row));
      high = hn::Mul(high, hn::Load(D(), row + second()));
    }
  }

  HWY_INLINE void add_to_row(const Terms& terms, size_t i, V low, V high) const {
    float* row = out_ + size_t{2} * terms.offsets[kMode][i];
    high = hn::Add(high, hn::Load(D(), row + second()));
    hn::Store(hn::Add(low, hn::Load(D(), row)), D(), row);
    if (kVectors == 2) hn::Store(high, D(), row + second());
  }

  // The cells of a group share the first `kShared` modes.
  template <int kShared, class EachGroup, class EachCell>
  HWY_INLINE void add_groups(const Terms& terms, const Terms::Groups& groups, EachGroup each_group,
                             EachCell each_cell) const {
    constexpr bool kOneRow = kMode < kShared;
    for (size_t group = 0, count = groups.size, i = 0; group < count; ++group) {
      each_group(group);
      const size_t last = groups.lasts[group];
      // The sum of the cells' own products if they go to one row, or else the shared product.
      V group_low = hn::Set(D(), kOneRow ? 0 : 1);
      V group_high = group_low;
      if (!kOneRow) multiply<0, kShared>(terms, last, group_low, group_high);
      HWY_UNROLL(1) do {
        each_cell(i);
        const V value = hn::Set(D(), terms.values[i]);
        V low = kOneRow ? value : hn::Mul(value, group_low);
        V high = kOneRow ? value : hn::Mul(value, group_high);
        multiply<kShared, kModes>(terms, i, low, high);
        if (kOneRow) {
          group_low = hn::Add(group_low, low);
          group_high = hn::Add(group_high, high);
        } else {
          add_to_row(terms, i, low, high);
        }
      }
      while (i++ < last);
      if (!kOneRow) continue;
      multiply<0, kShared>(terms, last, group_low, group_high);
      add_to_row(terms, last, group_low, group_high);
    }
  }

  float* out_;
  std::array<const float*, kModes> rows_;
};

template <int kModes, int kMode = 0>
void add_panels(const Terms& terms, const Terms& next, const Operands& factors, int mode,
                float* out) {
  if constexpr (kMode + 1 < kModes) {
    if (mode != kMode) return add_panels<kModes, kMode + 1>(terms, next, factors, mode, out);
  }
  const size_t width = 2 * hn::Lanes(hn::CappedTag<float, kLineFloats>());
  size_t column = 0;
  for (; column + width <= factors.stride; column += width) {
    Panel<2, kModes, kMode>(factors, out, column).add(terms, next);
  }
  if (column < factors.stride) Panel<1, kModes, kMode>(factors, out, column).add(terms, next);
}

void add_terms(const Terms& terms, const Terms& next, const Operands& factors, int mode,
               float* out) {
  if (factors.modes == 3) return add_panels<3>(terms, next, factors, mode, out);
  if (factors.modes == 4) return add_panels<4>(terms, next, factors, mode, out);
  add_panels<5>(terms, next, factors, mode, out);
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(append_terms);
HWY_EXPORT(add_terms);

void append_terms(const Block& block, const Operands& factors, Terms& terms) {
  HWY_DYNAMIC_DISPATCH(append_terms)(block, factors, terms);
}

void add_terms(const Terms& terms, const Terms& next, const Operands& factors, int mode,
               float* out) {
  HWY_DYNAMIC_DISPATCH(add_terms)(terms, next, factors, mode, out);
}

}  // namespace tidecp::tensor
#endif

#include "tensor/kernels/term_kernels.h"

// Rows are held in arrays of vectors, which must have a fixed size.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/kernels/term_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kLineFloats = 16;
using Floats = hn::CappedTag<float, kLineFloats>;
constexpr size_t kLanes = hn::MaxLanes(Floats());

template <int kModes>
void append(const Block& block, uint32_t stride, Terms& terms) {
  const hn::CappedTag<Index, 16> d;
  const hn::RebindToFloat<decltype(d)> df;
  const size_t size = block.size;
  const size_t held = terms.size;
  const auto last = hn::Set(d, held + size - 1);
  size_t slices = terms.slices.size;
  size_t fibers = terms.fibers.size;
  const auto time = hn::Set(d, block.index[kModes - 1][0]);
  auto has_other_time = hn::Lt(time, time);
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
      if (k + 1 == kModes) {
        has_other_time =
            hn::Or(has_other_time, hn::AndNot(hn::Lt(last, cells), hn::Ne(hn::Load(d, at), time)));
      }
      if (k == 0) list(same, terms.slices.ends, slices);
    }
    list(same, terms.fibers.ends, fibers);
    hn::StoreU(hn::Load(df, &block.value[i]), df, &terms.values[held + i]);
  }
  terms.slices.ends[slices] = terms.fibers.ends[fibers] = held + size - 1;
  terms.slices.size = slices + 1;
  terms.fibers.size = fibers + 1;
  terms.size = held + size;
  const Terms::Column& times = terms.offsets[kModes - 1];
  terms.has_one_time &= hn::AllFalse(d, has_other_time) && times[held] == times[0];
}

void append_terms(const Block& block, const Operands& factors, Terms& terms) {
  if (factors.modes == 3) return append<3>(block, factors.stride, terms);
  if (factors.modes == 4) return append<4>(block, factors.stride, terms);
  append<5>(block, factors.stride, terms);
}

// A mode with no rows has a null pointer, which may not be moved.
template <class Float>
Float* from_column(Float* rows, size_t column) {
  return rows == nullptr ? nullptr : rows + column;
}

// Columns of every mode's rows, some vectors wide. Those of `kMode` are the output.
template <int kVectors, int kModes, int kMode>
class Panel {
 public:
  Panel(const Operands& factors, float* out, size_t column) : out_(from_column(out, column)) {
    for (int k = 0; k < kModes; ++k)
      rows_[k] = k == kMode ? out_ : from_column(factors.rows[k], column);
  }

  // The end of a group is hard to predict, so only long groups pay. A row that is not fetched ahead
  // stalls all that follows it; those of the last mode are few, and stay in the cache.
  HWY_INLINE void add(const Terms& terms, const Terms& next) const {
    const auto nothing = [](size_t /*i*/) {};
    for (const uint32_t i : next.slices.lasts()) fetch<0, 1>(next, i);
    const auto fetch_cell = [&](size_t i) HWY_ATTR { fetch<1, kModes - 1>(next, i); };
    if (2 * terms.fibers.size < terms.size) {
      const auto fetch_fiber = [&](size_t i) HWY_ATTR { fetch_cell(next.fibers.ends[i]); };
      add_groups<kModes - 1>(terms, terms.fibers.lasts(), fetch_fiber, nothing);
      for (size_t i = terms.fibers.size; i < next.fibers.size; ++i) fetch_fiber(i);
    } else {
      terms.has_one_time
          ? add_groups<1, kModes - 1>(terms, terms.slices.lasts(), nothing, fetch_cell)
          : add_groups<1>(terms, terms.slices.lasts(), nothing, fetch_cell);
      for (size_t i = terms.size; i < next.size; ++i) fetch_cell(i);
    }
  }

 private:
  using Row = std::array<hn::Vec<Floats>, kVectors>;

  // Cell i's rows in the modes from `kFirst` to before `kEnd`.
  template <int kFirst, int kEnd>
  HWY_INLINE void fetch(const Terms& terms, size_t i) const {
    for (int k = kFirst; k < kEnd; ++k) {
      const float* row = rows_[k] + size_t{2} * terms.offsets[k][i];
      for (size_t at = 0; at < kVectors * kLanes; at += kLineFloats) __builtin_prefetch(row + at);
    }
  }

  // By those of the same rows that are inputs.
  template <int kFirst, int kEnd>
  HWY_INLINE void multiply(const Terms& terms, size_t i, Row& product) const {
    for (int k = kFirst; k < kEnd; ++k) {
      if (k == kMode) continue;
      const float* row = rows_[k] + size_t{2} * terms.offsets[k][i];
      for (int v = 0; v < kVectors; ++v)
        product[v] = hn::Mul(product[v], hn::Load(Floats(), row + v * kLanes));
    }
  }

  HWY_INLINE void add_to_row(const Terms& terms, size_t i, Row sum) const {
    float* row = out_ + size_t{2} * terms.offsets[kMode][i];
    for (int v = 0; v < kVectors; ++v)
      sum[v] = hn::Add(sum[v], hn::Load(Floats(), row + v * kLanes));
    for (int v = 0; v < kVectors; ++v) hn::Store(sum[v], Floats(), row + v * kLanes);
  }

  // The cells of a group share the first `kShared` modes, and those from `kEnd` on.
  template <int kShared, int kEnd = kModes, class EachGroup, class EachCell>
  HWY_INLINE void add_groups(const Terms& terms, std::span<const uint32_t> lasts,
                             EachGroup each_group, EachCell each_cell) const {
    constexpr bool kOneRow = kMode < kShared || kMode >= kEnd;
    const auto multiply_shared = [&](size_t i, Row& product) HWY_ATTR {
      multiply<0, kShared>(terms, i, product);
      multiply<kEnd, kModes>(terms, i, product);
    };
    for (size_t number = 0, i = 0; number < lasts.size(); ++number) {
      each_group(number);
      const size_t last = lasts[number];
      // The sum of the cells' own products if they go to one row, or else the shared product.
      Row group;
      for (auto& part : group) part = hn::Set(Floats(), kOneRow ? 0 : 1);
      if (!kOneRow) multiply_shared(last, group);
      HWY_UNROLL(1) do {
        each_cell(i);
        const auto value = hn::Set(Floats(), terms.values[i]);
        Row term;
        for (int v = 0; v < kVectors; ++v) term[v] = kOneRow ? value : hn::Mul(value, group[v]);
        multiply<kShared, kEnd>(terms, i, term);
        if (!kOneRow) add_to_row(terms, i, term);
        for (int v = 0; kOneRow && v < kVectors; ++v) group[v] = hn::Add(group[v], term[v]);
      }
      while (i++ < last);
      if (!kOneRow) continue;
      multiply_shared(last, group);
      add_to_row(terms, last, group);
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
  // Two lines are fetched faster together than apart, if the registers can hold them.
  constexpr int kWide = std::min<int>(2 * kLineFloats / kLanes, 4);
  constexpr int kNarrow = std::min<int>(kLineFloats / kLanes, 4);
  size_t column = 0;
  for (; column + kWide * kLanes <= factors.stride; column += kWide * kLanes) {
    Panel<kWide, kModes, kMode>(factors, out, column).add(terms, next);
  }
  if (column < factors.stride) Panel<kNarrow, kModes, kMode>(factors, out, column).add(terms, next);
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

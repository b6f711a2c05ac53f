#include "tensor/kernels/block_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/kernels/block_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// This must follow those two.
#include <hwy/contrib/math/math-inl.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kLineFloats = 16;

// Which lanes of the vector that starts at `first` come before `end`.
template <class D>
HWY_INLINE auto before(D d, size_t first, size_t end) {
  return hn::Lt(hn::Add(hn::Iota(d, 0), hn::Set(d, first)), hn::Set(d, end));
}

// A vector of indexes from cell `i` on, with zeros past the last cell.
template <class D>
HWY_INLINE auto indexes(D d, const Block& block, int mode, size_t i) {
  return hn::IfThenElseZero(before(d, i, block.size), hn::Load(d, &block.index[mode][i]));
}

// The cells, among the first `size`, that chosen(i) picks from each vector.
template <class Chosen>
HWY_INLINE Marks mark(size_t size, Chosen chosen) {
  const hn::CappedTag<Index, 16> d;
  Marks marks;
  for (size_t word = 0, first = 0; first < size; ++word, first += 64) {
    uint64_t all = 0;
    for (size_t i = 0; i < 64; i += hn::Lanes(d)) {
      uint64_t bits = 0;
      hn::StoreMaskBits(d, chosen(first + i), reinterpret_cast<uint8_t*>(&bits));
      all |= bits << i;
    }
    marks.words[word] = size - first < 64 ? all & ~(~uint64_t{0} << (size - first)) : all;
  }
  return marks;
}

// Keeps the cells that chosen(i) picks from each vector.
template <class Chosen>
HWY_INLINE void keep(Block& block, int modes, Chosen chosen) {
  const hn::CappedTag<Index, 16> d;
  const hn::RebindToFloat<decltype(d)> df;
  const size_t size = block.size;
  size_t kept = 0;
  for (size_t i = 0; i < size; i += hn::Lanes(d)) {
    const auto mask = hn::And(before(d, i, size), chosen(i));
    for (int k = 0; k < kMaxModes; ++k) {
      if (k >= modes) break;
      hn::StoreU(hn::Compress(hn::Load(d, &block.index[k][i]), mask), d, &block.index[k][kept]);
    }
    hn::StoreU(hn::Compress(hn::Load(df, &block.value[i]), hn::RebindMask(df, mask)), df,
               &block.value[kept]);
    kept += hn::CountTrue(d, mask);
  }
  block.size = kept;
}

Marks cells_from(const Block& block, int mode, Index limit) {
  const hn::CappedTag<Index, 16> d;
  return mark(block.size, [&](size_t i) HWY_ATTR {
    return hn::Not(hn::Lt(hn::Load(d, &block.index[mode][i]), hn::Set(d, limit)));
  });
}

void trim_block(Block& block, int modes, int mode, Index first, Index end) {
  const hn::CappedTag<Index, 16> d;
  keep(block, modes, [&](size_t i) HWY_ATTR {
    return hn::Lt(hn::Sub(hn::Load(d, &block.index[mode][i]), hn::Set(d, first)),
                  hn::Set(d, end - first));
  });
}

Marks cells_in(const Block& block, int mode, const uint32_t* bits) {
  const hn::CappedTag<Index, 16> d;
  // Plain loads beat a vector's gather.
  alignas(64) std::array<uint32_t, kBlockCells> words{};
  const Index* index = block.index[mode].data();
#pragma clang loop vectorize(disable) unroll_count(8)
  for (size_t i = 0; i < block.size; ++i) words[i] = bits[index[i] / 32];
  return mark(block.size, [&](size_t i) HWY_ATTR {
    const auto bit = hn::And(hn::Load(d, index + i), hn::Set(d, 31));
    return hn::TestBit(hn::Load(d, &words[i]) >> bit, hn::Set(d, 1));
  });
}

void sift_block(Block& block, int modes, const Marks& cells) {
  const hn::CappedTag<Index, 16> d;
  keep(block, modes, [&](size_t i) HWY_ATTR {
    const uint64_t bits = cells.words[i / 64] >> i % 64;
    return hn::LoadMaskBits(d, reinterpret_cast<const uint8_t*>(&bits));
  });
}

// Most words have few marks or none, so the first of each are listed without a branch.
void list_marks(std::span<const uint64_t> words, Index* earlier, std::vector<Index>& marked) {
  constexpr int kAtOnce = 2;
  size_t count = 0;
  for (size_t i = 0; i < words.size(); ++i)
    earlier[i] = std::exchange(count, count + std::popcount(words[i]));
  marked.resize(count + kAtOnce);
  Index* const all = marked.data();
  for (size_t i = 0; i < words.size(); ++i) {
    Index* next = all + earlier[i];
    uint64_t bits = words[i];
    do {
      for (int k = 0; k < kAtOnce; ++k, bits &= bits - 1) *next++ = i * 64 + std::countr_zero(bits);
    } while (bits != 0);
  }
  marked.resize(count);
}

void rank_among_marks(const uint64_t* words, const Index* earlier, std::span<Index> indexes) {
#pragma clang loop vectorize(disable)
  for (Index& index : indexes) {
    index = earlier[index / 64] + std::popcount(words[index / 64] & ~(~uint64_t{0} << index % 64));
  }
}

Marks renumber_column(Block& block, int mode, const Subset& subset) {
  const hn::CappedTag<Index, 16> d;
  Index* index = block.index[mode].data();
  const auto one = hn::Set(d, 1);
  // words_at(i, bits, earlier) gives the words of a vector of cells.
  const auto renumber = [&](auto words_at) HWY_ATTR {
    return mark(block.size, [&](size_t i) HWY_ATTR {
      auto bits = one;
      auto earlier = one;
      words_at(i, bits, earlier);
      const auto bit = one << hn::And(hn::Load(d, index + i), hn::Set(d, 31));
      const auto number = hn::Add(earlier, hn::PopulationCount(hn::And(bits, hn::Sub(bit, one))));
      const auto inside = hn::TestBit(bits, bit);
      hn::Store(hn::IfThenElse(inside, number, hn::Set(d, subset.size())), d, index + i);
      return inside;
    });
  };
  // Mode 0 is mostly sorted, so its few words usually fit in a vector.
  const Index first = index[0] / 32;
  const auto is_far = [&](size_t i) HWY_ATTR {
    const auto word = hn::Sub(hn::ShiftRight<5>(hn::Load(d, index + i)), hn::Set(d, first));
    return hn::Lt(hn::Set(d, hn::Lanes(d) - 1), word);
  };
  if (mode == 0 && mark(block.size, is_far).empty()) {
    auto all_bits = one;
    auto all_earlier = one;
    hn::LoadInterleaved2(d, &subset.words()[first].bits, all_bits, all_earlier);
    return renumber([&](size_t i, auto& bits, auto& earlier) HWY_ATTR {
      const auto word = hn::Sub(hn::ShiftRight<5>(hn::Load(d, index + i)), hn::Set(d, first));
      const auto lane = hn::IndicesFromVec(d, hn::And(word, hn::Set(d, hn::Lanes(d) - 1)));
      bits = hn::TableLookupLanes(all_bits, lane);
      earlier = hn::TableLookupLanes(all_earlier, lane);
    });
  }
  // Plain loads beat a vector's gather.
  alignas(64) std::array<Subset::Word, kBlockCells> words;
  const Subset::Word* table = subset.words();
#pragma clang loop vectorize(disable) unroll_count(8)
  for (size_t i = 0; i < block.size; ++i) words[i] = table[index[i] / 32];
  std::fill(words.begin() + block.size, words.end(), Subset::Word{});
  return renumber([&](size_t i, auto& bits, auto& earlier)
                      HWY_ATTR { hn::LoadInterleaved2(d, &words[i].bits, bits, earlier); });
}

// Most counts are small, and two shuffles serve those.
void add_values(Block& block, std::span<const uint32_t, kBlockCells> counts, float sign,
                const ValueTable& values) {
  const hn::CappedTag<uint32_t, 16> d;
  const hn::RebindToFloat<decltype(d)> df;
  const uint32_t lanes = hn::Lanes(d);
  const auto low = hn::Mul(hn::LoadU(df, values.floats()), hn::Set(df, sign));
  const auto high = hn::Mul(hn::LoadU(df, values.floats() + lanes), hn::Set(df, sign));
  const Marks large = mark(block.size, [&](size_t i) HWY_ATTR {
    const auto count = hn::LoadU(d, &counts[i]);
    const auto lane = hn::IndicesFromVec(df, hn::And(count, hn::Set(d, lanes - 1)));
    const auto value =
        hn::IfThenElse(hn::RebindMask(df, hn::Lt(count, hn::Set(d, lanes))),
                       hn::TableLookupLanes(low, lane), hn::TableLookupLanes(high, lane));
    const auto beyond = hn::Lt(hn::Set(d, 2 * lanes - 1), count);
    hn::Store(hn::Add(hn::Load(df, &block.value[i]),
                      hn::IfThenZeroElse(hn::RebindMask(df, beyond), value)),
              df, &block.value[i]);
    return beyond;
  });
  large.for_each([&](size_t i) HWY_ATTR { block.value[i] += sign * values.as_float(counts[i]); });
}

void add_log1p(Block& block, std::span<const double, kBlockCells> counts, float sign) {
  const hn::CappedTag<float, 16> d;
  alignas(64) std::array<float, kBlockCells> narrow{};
  std::copy_n(counts.begin(), block.size, narrow.begin());
  const Marks huge = mark(block.size, [&](size_t i) HWY_ATTR {
    const auto count = hn::Load(d, &narrow[i]);
    const auto beyond = hn::Gt(hn::Abs(count), hn::Set(d, kLargestValue));
    const auto value =
        hn::CopySignToAbs(hn::Log1p(d, hn::IfThenZeroElse(beyond, hn::Abs(count))), count);
    hn::Store(hn::MulAdd(value, hn::Set(d, sign), hn::Load(d, &block.value[i])), d,
              &block.value[i]);
    return hn::RebindMask(hn::RebindToUnsigned<decltype(d)>(), beyond);
  });
  huge.for_each([&](size_t i)
                    HWY_ATTR { block.value[i] += sign * value_of(Values::kLog1p, counts[i]); });
}

void set_counts(Block& block, std::span<const double, kBlockCells> counts) {
  const size_t size = block.size;
  for (size_t i = 0; i < size; ++i)
    block.value[i] = static_cast<float>(value_of(Values::kCount, counts[i]));
}

void pair_indexes(Block& block, int mode, const Index* shifts) {
  const hn::CappedTag<Index, 16> d;
  const hn::RebindToSigned<decltype(d)> di;
  for (size_t i = 0; i < block.size; i += hn::Lanes(d)) {
    const auto shift = hn::GatherIndex(d, shifts, hn::BitCast(di, indexes(d, block, mode, i)));
    Index* second = &block.index[mode + 1][i];
    hn::Store(hn::Add(shift, hn::Load(d, second)), d, second);
  }
}

Marks draw_cells(const Block& block, int modes, uint32_t salt, uint32_t below) {
  const hn::CappedTag<Index, 16> d;
  const auto stir = [&](auto x) HWY_ATTR {
    x = hn::Mul(x, hn::Set(d, 0x9e3779b1));
    return hn::Xor(x, hn::ShiftRight<15>(x));
  };
  return mark(block.size, [&](size_t i) HWY_ATTR {
    auto hash = hn::Set(d, salt);
    for (int k = 0; k < modes; ++k) hash = stir(hn::Xor(hash, hn::Load(d, &block.index[k][i])));
    return hn::Lt(stir(hash), hn::Set(d, below));
  });
}

uint32_t nonzero_rows(const float* rows, size_t stride, size_t count) {
  const hn::CappedTag<float, kLineFloats> d;
  constexpr size_t kAheadFloats = 1024;
  uint32_t bits = 0;
  for (size_t i = 0; i < count; ++i, rows += stride) {
    auto any = hn::Zero(d);
    for (size_t j = 0; j < stride; j += hn::Lanes(d)) {
      __builtin_prefetch(rows + j + kAheadFloats);
      any = hn::Or(any, hn::Load(d, rows + j));
    }
    bits |= uint32_t{!hn::AllTrue(d, hn::Eq(any, hn::Zero(d)))} << i;
  }
  return bits;
}

void predict_block(const Block& block, const Operands& factors, float* predicted) {
  const hn::CappedTag<float, kLineFloats> d;
  const auto row = [&](int mode, size_t i) {
    return factors.rows[mode] + block.index[mode][i] * factors.stride;
  };
  for (size_t i = 0; i < block.size; ++i) {
    auto sum = hn::Zero(d);
    for (size_t column = 0; column < factors.stride; column += hn::Lanes(d)) {
      auto term = hn::Load(d, row(1, i) + column);
      for (int mode = 2; mode < factors.modes; ++mode)
        term = hn::Mul(term, hn::Load(d, row(mode, i) + column));
      sum = hn::MulAdd(term, hn::Load(d, row(0, i) + column), sum);
    }
    predicted[i] = hn::GetLane(hn::SumOfLanes(d, sum));
  }
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(predict_block);
HWY_EXPORT(trim_block);
HWY_EXPORT(cells_from);
HWY_EXPORT(cells_in);
HWY_EXPORT(sift_block);
HWY_EXPORT(list_marks);
HWY_EXPORT(rank_among_marks);
HWY_EXPORT(renumber_column);
HWY_EXPORT(add_values);
HWY_EXPORT(add_log1p);
HWY_EXPORT(set_counts);
HWY_EXPORT(pair_indexes);
HWY_EXPORT(nonzero_rows);
HWY_EXPORT(draw_cells);

Operands operands_of(const Cells& cells, Factors factors, int unread) {
  check(factors.size() == cells.modes(), "there is a factor for each mode");
  const Matrix& any = factors[unread == 0 ? 1 : 0];
  Operands operands{.modes = cells.modes(), .stride = any.stride(), .subsets = factors.subsets};
  for (int mode = 0; mode < cells.modes(); ++mode) {
    const Subset* some = factors.subsets[mode];
    check(some == nullptr || mode + 2 < cells.modes(), "a subset is not of paired rows");
    operands.sizes[mode] = some != nullptr ? some->size() + 1 : cells.labels(mode).size();
    check(operands.sizes[mode] * any.stride() / 2 <= ~uint32_t{0}, "a factor is under 32 GiB");
    if (mode == unread) continue;
    check(factors[mode].cols() == any.cols(), "factors have one rank");
    check(factors[mode].rows() >= operands.sizes[mode], "a factor has a row for each label");
    operands.rows[mode] = factors[mode].data();
  }
  return operands;
}

Marks cells_from(const Block& block, int mode, Index limit) {
  return HWY_DYNAMIC_DISPATCH(cells_from)(block, mode, limit);
}

Marks cells_in(const Block& block, int mode, const uint32_t* bits) {
  return HWY_DYNAMIC_DISPATCH(cells_in)(block, mode, bits);
}

void trim_block(Block& block, int modes, int mode, Index first, Index end) {
  HWY_DYNAMIC_DISPATCH(trim_block)(block, modes, mode, first, end);
}

void sift_block(Block& block, int modes, const Marks& cells) {
  HWY_DYNAMIC_DISPATCH(sift_block)(block, modes, cells);
}

void list_marks(std::span<const uint64_t> words, Index* earlier, std::vector<Index>& marked) {
  HWY_DYNAMIC_DISPATCH(list_marks)(words, earlier, marked);
}

void rank_among_marks(const uint64_t* words, const Index* earlier, std::span<Index> indexes) {
  HWY_DYNAMIC_DISPATCH(rank_among_marks)(words, earlier, indexes);
}

Marks renumber_column(Block& block, int mode, const Subset& subset) {
  return HWY_DYNAMIC_DISPATCH(renumber_column)(block, mode, subset);
}

Marks renumber_block(Block& block, const Subsets& subsets) {
  Marks inside = Marks::first(block.size);
  for (int mode = 0; mode < kMaxModes && block.size > 0; ++mode) {
    if (subsets[mode] != nullptr) inside &= renumber_column(block, mode, *subsets[mode]);
  }
  return inside;
}

void add_values(Block& block, std::span<const uint32_t, kBlockCells> counts, float sign,
                const ValueTable& values) {
  HWY_DYNAMIC_DISPATCH(add_values)(block, counts, sign, values);
}

void add_log1p(Block& block, std::span<const double, kBlockCells> counts, float sign) {
  HWY_DYNAMIC_DISPATCH(add_log1p)(block, counts, sign);
}

void set_counts(Block& block, std::span<const double, kBlockCells> counts) {
  HWY_DYNAMIC_DISPATCH(set_counts)(block, counts);
}

void pair_indexes(Block& block, int mode, const Index* shifts) {
  HWY_DYNAMIC_DISPATCH(pair_indexes)(block, mode, shifts);
}

Marks draw_cells(const Block& block, int modes, uint32_t salt, uint32_t below) {
  return HWY_DYNAMIC_DISPATCH(draw_cells)(block, modes, salt, below);
}

uint32_t nonzero_rows(const float* rows, size_t stride, size_t count) {
  return HWY_DYNAMIC_DISPATCH(nonzero_rows)(rows, stride, count);
}

void predict_block(const Block& block, const Operands& factors, float* predicted) {
  HWY_DYNAMIC_DISPATCH(predict_block)(block, factors, predicted);
}

}  // namespace tidecp::tensor
#endif

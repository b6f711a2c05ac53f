#include "tensor/block_kernels.h"

#include "tensor/loops.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/block_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kLineFloats = 16;

// Labels are numbered as they first appear, so the first rows are the hottest and stay in the
// cache.
constexpr size_t kCachedFloats = size_t{1} << 14;

// Cells between two bursts of prefetches.
constexpr size_t kBurstCells = 8;

// The rows that a block is about to need, less those that are surely in the cache.
struct Wanted {
  std::array<const float*, kMaxModes * kBlockCells> rows;
  size_t size = 0;

  void add(const float* matrix, size_t stride, const Index* indexes, size_t cells) {
    const hn::CappedTag<Index, 16> d;
    const auto cached = hn::Set(d, kCachedFloats / stride);
    std::array<Index, kBlockCells + 16> cold;
    size_t found = 0;
    for (size_t i = 0; i < cells; i += hn::Lanes(d)) {
      // The last index is compared with what follows the column, which at worst loses a prefetch.
      const auto index = hn::LoadU(d, indexes + i);
      const auto is_cold =
          hn::AndNot(hn::Eq(index, hn::LoadU(d, indexes + i + 1)), hn::Gt(index, cached));
      const auto kept = hn::And(is_cold, hn::FirstN(d, cells - i));
      hn::StoreU(hn::Compress(index, kept), d, cold.data() + found);
      found += hn::CountTrue(d, kept);
    }
    const float** to = rows.data() + size;
    for (size_t k = 0; k < found; ++k) to[k] = matrix + cold[k] * stride;
    size += found;
  }
};

// A block laid out for the inner loop: the inputs, then the output. Offsets count pairs of floats,
// which an address can scale for free.
template <int kInputs>
struct Terms {
  alignas(64) std::array<std::array<uint32_t, kBlockCells>, kInputs + 1> offsets;
  std::array<const float*, kInputs> inputs;
  float* out;
  const float* values;
  size_t size;
};

// Works on a panel of columns two vectors wide. With kHold, the sum stays in registers while cells
// share their output row, which pays only if that seldom changes.
template <bool kHold, int kInputs, class D>
void add_panel(D d, const Terms<kInputs>& terms, const Wanted& wanted, size_t column) {
  const size_t lanes = hn::Lanes(d);
  std::array<const float*, kInputs> inputs;
  for (int k = 0; k < kInputs; ++k) inputs[k] = terms.inputs[k] + column;
  float* const out = terms.out + column;
  const float* const values = terms.values;
  const size_t size = terms.size;
  const size_t burst = divide_up(wanted.size, divide_up(size, kBurstCells));

  float* target = out + size_t{2} * terms.offsets[kInputs][0];
  auto low = hn::Load(d, target);
  auto high = hn::Load(d, target + lanes);
  const auto add_cell = [&](size_t i) HWY_ATTR {
    float* const row_out = out + size_t{2} * terms.offsets[kInputs][i];
    if (!kHold || row_out != target) {
      target = row_out;
      low = hn::Load(d, target);
      high = hn::Load(d, target + lanes);
    }
    auto term_low = hn::Set(d, values[i]);
    auto term_high = term_low;
    for (int k = 1; k < kInputs; ++k) {
      const float* row = inputs[k] + size_t{2} * terms.offsets[k][i];
      term_low = hn::Mul(term_low, hn::Load(d, row));
      term_high = hn::Mul(term_high, hn::Load(d, row + lanes));
    }
    const float* row = inputs[0] + size_t{2} * terms.offsets[0][i];
    low = hn::MulAdd(term_low, hn::Load(d, row), low);
    high = hn::MulAdd(term_high, hn::Load(d, row + lanes), high);
    hn::Store(low, d, target);
    hn::Store(high, d, target + lanes);
  };

  size_t i = 0;
  for (size_t fetched = 0; i + kBurstCells <= size; i += kBurstCells) {
    for (const size_t last = std::min(fetched + burst, wanted.size); fetched < last; ++fetched) {
      for (size_t at = 0; at < 2 * lanes; at += kLineFloats) {
        __builtin_prefetch(wanted.rows[fetched] + column + at, 0, 2);
      }
    }
    HWY_UNROLL(8) for (size_t k = 0; k < kBurstCells; ++k) add_cell(i + k);
  }
  for (; i < size; ++i) add_cell(i);
}

template <int kInputs>
void add_panels(const Block& block, const Block& next, const Operands& factors, int mode,
                float* out) {
  const size_t stride = factors.stride;
  Terms<kInputs> terms;
  terms.out = out;
  terms.values = block.value.data();
  terms.size = block.size;
  Wanted wanted;
  for (int k = 0; k <= kInputs; ++k) {
    const int from = k == kInputs ? mode : k + (k >= mode);
    const float* rows = k == kInputs ? out : terms.inputs[k] = factors.rows[from];
    for (size_t i = 0; i < block.size; ++i)
      terms.offsets[k][i] = block.index[from][i] * static_cast<uint32_t>(stride / 2);
    if (factors.sizes[from] * stride > kCachedFloats)
      wanted.add(rows, stride, next.index[from].data(), next.size);
  }
  uint32_t changes = 0;
  for (size_t i = 1; i < block.size; ++i)
    changes += block.index[mode][i] != block.index[mode][i - 1];

  const auto add = [&](auto d, size_t column) HWY_ATTR {
    if (changes * 4 < block.size) return add_panel<true>(d, terms, wanted, column);
    add_panel<false>(d, terms, wanted, column);
  };
  const hn::CappedTag<float, kLineFloats> wide;
  size_t column = 0;
  for (; column + 2 * hn::Lanes(wide) <= stride; column += 2 * hn::Lanes(wide)) add(wide, column);
  if (column < stride) add(hn::CappedTag<float, kLineFloats / 2>(), column);
}

void add_products(const Block& block, const Block& next, const Operands& factors, int mode,
                  float* out) {
  if (factors.modes == 3) return add_panels<2>(block, next, factors, mode, out);
  if (factors.modes == 4) return add_panels<3>(block, next, factors, mode, out);
  add_panels<4>(block, next, factors, mode, out);
}

void split_block(Block& block, int modes, int mode, Index limit, Block& rest) {
  const hn::CappedTag<Index, 16> d;
  const hn::RebindToFloat<decltype(d)> df;
  Index most = 0;
  for (size_t i = 0; i < block.size; ++i) most = std::max(most, block.index[mode][i]);
  rest.size = 0;
  if (most < limit) return;
  const size_t size = std::exchange(block.size, 0);
  for (size_t i = 0; i < size; i += hn::Lanes(d)) {
    const auto valid = hn::FirstN(d, size - i);
    const auto stays =
        hn::And(valid, hn::Lt(hn::Load(d, &block.index[mode][i]), hn::Set(d, limit)));
    const auto append = [&](auto chosen, Block& to) HWY_ATTR {
      for (int k = 0; k < modes; ++k) {
        hn::StoreU(hn::Compress(hn::Load(d, &block.index[k][i]), chosen), d, &to.index[k][to.size]);
      }
      hn::StoreU(hn::Compress(hn::Load(df, &block.value[i]), hn::RebindMask(df, chosen)), df,
                 &to.value[to.size]);
      to.size += hn::CountTrue(d, chosen);
    };
    append(hn::AndNot(stays, valid), rest);
    append(stays, block);
  }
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

HWY_EXPORT(add_products);
HWY_EXPORT(predict_block);
HWY_EXPORT(split_block);

Operands operands_of(const Cells& cells, Factors factors, int unread) {
  check(factors.size() == cells.modes(), "there is a factor for each mode");
  const Matrix& any = factors[unread == 0 ? 1 : 0];
  Operands operands{cells.modes(), any.stride()};
  for (int mode = 0; mode < cells.modes(); ++mode) {
    operands.sizes[mode] = cells.labels(mode).size();
    check(operands.sizes[mode] * any.stride() / 2 <= ~uint32_t{0}, "a factor is under 32 GiB");
    if (mode == unread) continue;
    check(factors[mode].cols() == any.cols(), "factors have one rank");
    check(factors[mode].rows() >= operands.sizes[mode], "a factor has a row for each label");
    operands.rows[mode] = factors[mode].data();
  }
  return operands;
}

void split_block(Block& block, int modes, int mode, Index limit, Block& rest) {
  HWY_DYNAMIC_DISPATCH(split_block)(block, modes, mode, limit, rest);
}

void add_products(const Block& block, const Block& next, const Operands& factors, int mode,
                  float* out) {
  HWY_DYNAMIC_DISPATCH(add_products)(block, next, factors, mode, out);
}

void predict_block(const Block& block, const Operands& factors, float* predicted) {
  HWY_DYNAMIC_DISPATCH(predict_block)(block, factors, predicted);
}

}  // namespace tidecp::tensor
#endif

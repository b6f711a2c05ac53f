#include "tensor/block_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/block_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kLineFloats = 16;

// Works on a panel of columns two vectors wide. The sum stays in registers while cells share their
// output row, and nothing branches on that, since it is unpredictable.
template <int kInputs, class D>
void add_panel(D d, const Block& block, const Block& next, const Operands& factors, int mode,
               float* out, size_t column) {
  alignas(64) static constexpr std::array<float, 2 * kLineFloats> kZeros{};
  const size_t lanes = hn::Lanes(d);
  const size_t stride = factors.stride;
  std::array<const float*, kInputs> rows;
  std::array<int, kInputs> input;
  for (int k = 0; k < kInputs; ++k) {
    input[k] = k + (k >= mode);
    rows[k] = factors.rows[input[k]] + column;
  }
  out += column;
  const auto fetch = [&](const float* row) {
    for (size_t at = 0; at < 2 * lanes; at += kLineFloats) __builtin_prefetch(row + at, 0, 2);
  };

  auto low = hn::Zero(d);
  auto high = hn::Zero(d);
  const float* previous = nullptr;
  for (size_t i = 0, size = block.size, ahead = next.size; i < size; ++i) {
    if (i < ahead) {
      fetch(out + next.index[mode][i] * stride);
      for (int k = 0; k < kInputs; ++k) fetch(rows[k] + next.index[input[k]][i] * stride);
    }
    auto term_low = hn::Set(d, block.value[i]);
    auto term_high = term_low;
    for (int k = 0; k < kInputs; ++k) {
      const float* row = rows[k] + block.index[input[k]][i] * stride;
      term_low = hn::Mul(term_low, hn::Load(d, row));
      term_high = hn::Mul(term_high, hn::Load(d, row + lanes));
    }
    float* target = out + block.index[mode][i] * stride;
    const bool same = target == previous;
    const float* stored = __builtin_unpredictable(same) ? kZeros.data() : target;
    static constexpr std::array<float, 2> kCarry{0, 1};
    const auto carry = hn::Set(d, kCarry[same]);
    low = hn::MulAdd(low, carry, hn::Add(term_low, hn::Load(d, stored)));
    high = hn::MulAdd(high, carry, hn::Add(term_high, hn::Load(d, stored + lanes)));
    hn::Store(low, d, target);
    hn::Store(high, d, target + lanes);
    previous = target;
  }
}

template <int kInputs>
void add_panels(const Block& block, const Block& next, const Operands& factors, int mode,
                float* out) {
  const hn::CappedTag<float, kLineFloats> wide;
  const hn::CappedTag<float, kLineFloats / 2> narrow;
  size_t column = 0;
  for (; column + 2 * hn::Lanes(wide) <= factors.stride; column += 2 * hn::Lanes(wide)) {
    add_panel<kInputs>(wide, block, next, factors, mode, out, column);
  }
  if (column < factors.stride) add_panel<kInputs>(narrow, block, next, factors, mode, out, column);
}

void add_products(const Block& block, const Block& next, const Operands& factors, int mode,
                  float* out) {
  if (factors.modes == 3) return add_panels<2>(block, next, factors, mode, out);
  if (factors.modes == 4) return add_panels<3>(block, next, factors, mode, out);
  add_panels<4>(block, next, factors, mode, out);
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

void add_products(const Block& block, const Block& next, const Operands& factors, int mode,
                  float* out) {
  HWY_DYNAMIC_DISPATCH(add_products)(block, next, factors, mode, out);
}

void predict_block(const Block& block, const Operands& factors, float* predicted) {
  HWY_DYNAMIC_DISPATCH(predict_block)(block, factors, predicted);
}

}  // namespace tidecp::tensor
#endif

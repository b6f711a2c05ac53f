#include "tensor/sieve.h"

#include "tensor/loops.h"
#include "tensor/run.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/sieve.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

void mask_rows(const Matrix& factor, size_t first, std::span<uint32_t> masks) {
  const hn::CappedTag<float, Matrix::kPadding> d;
  const hn::RebindToUnsigned<decltype(d)> du;
  const auto lane_bits = hn::Shl(hn::Set(du, 1), hn::Iota(du, 0));
  const size_t stride = factor.stride();
  const float* row = factor.row(first).data();
  for (uint32_t& mask : masks) {
    auto bits = hn::Zero(du);
    for (size_t r = 0; r < stride; r += hn::Lanes(d)) {
      const auto is_zero = hn::RebindMask(du, hn::Eq(hn::Load(d, row + r), hn::Zero(d)));
      bits = hn::Or(bits, hn::IfThenZeroElse(is_zero, hn::ShiftLeftSame(lane_bits, r % 32)));
    }
    mask = hn::GetLane(hn::SumOfLanes(du, bits));
    row += stride;
  }
}

// Keeps cell i if shared[i] is not zero.
void keep_cells(Block& block, int modes, const uint32_t* shared) {
  const hn::CappedTag<uint32_t, 16> d;
  const hn::RebindToFloat<decltype(d)> df;
  size_t kept = 0;
  for (size_t i = 0; i < block.size; i += hn::Lanes(d)) {
    const auto keep =
        hn::AndNot(hn::Eq(hn::LoadU(d, shared + i), hn::Zero(d)), hn::FirstN(d, block.size - i));
    for (int mode = 0; mode < modes; ++mode) {
      Index* column = block.index[mode].data();
      hn::StoreU(hn::Compress(hn::Load(d, column + i), keep), d, column + kept);
    }
    hn::StoreU(hn::Compress(hn::Load(df, &block.value[i]), hn::RebindMask(df, keep)), df,
               &block.value[kept]);
    kept += hn::CountTrue(d, keep);
  }
  block.size = kept;
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE

namespace tidecp::tensor {

HWY_EXPORT(mask_rows);
HWY_EXPORT(keep_cells);

namespace {

constexpr size_t kLeastPieces = 16384;
constexpr size_t kLeastPiecesPerRow = 4;
constexpr size_t kChunkRows = 8192;

// A cell that is sifted and passes costs a third more, so most should fail.
constexpr double kMostPassing = 0.6;
constexpr size_t kProbes = 128;

// The masks of the rows of some cells, spread evenly.
std::vector<std::array<uint32_t, kMaxModes>> probe(const Cells& cells, Factors factors,
                                                   std::span<const int> modes) {
  std::vector<std::array<uint32_t, kMaxModes>> probes;
  const size_t step = cells.pieces() / kProbes;
  size_t i = step / 2;
  for (const RunPointer& run : cells.runs()) {
    for (; i < run->size(); i += step) {
      const Tuple cell = run->at(i).cell;
      auto& masks = probes.emplace_back();
      for (const int mode : modes)
        HWY_DYNAMIC_DISPATCH(mask_rows)(factors[mode], cell[mode], {&masks[mode], 1});
    }
    i -= run->size();
  }
  return probes;
}

// The fewest modes whose masks stop nearly all the cells that can be stopped, or none.
std::vector<int> modes_worth_sifting(const Cells& cells, Factors factors, int output_mode) {
  const size_t pieces = cells.pieces();
  std::vector<int> modes;
  for (int mode = 0; mode < cells.modes(); ++mode) {
    const size_t least_pieces =
        std::max(kLeastPieces, kLeastPiecesPerRow * cells.labels(mode).size());
    if (mode != output_mode && pieces >= least_pieces) modes.push_back(mode);
  }
  if (modes.empty()) return {};

  const auto probes = probe(cells, factors, modes);
  const auto passing = [&](std::span<const int> sifted) {
    double passed = 0;
    for (const auto& masks : probes) {
      uint32_t shared = ~0U;
      for (const int mode : sifted) shared &= masks[mode];
      passed += shared != 0;
    }
    return passed / probes.size();
  };
  const double least = passing(modes);
  if (least > kMostPassing) return {};
  for (size_t k = modes.size(); k-- > 0;) {
    std::vector<int> fewer = modes;
    fewer.erase(fewer.begin() + k);
    if (passing(fewer) < least + 0.05) modes = fewer;
  }
  return modes;
}

}  // namespace

Sieve::Sieve(const Cells& cells, Factors factors, int output_mode)
    : modes_(cells.modes()), sifted_(modes_worth_sifting(cells, factors, output_mode)) {
  for (const int mode : sifted_) {
    masks_[mode].resize(cells.labels(mode).size());
    parallel_for(divide_up(masks_[mode].size(), kChunkRows), [&](size_t chunk, int /*slot*/) {
      HWY_DYNAMIC_DISPATCH(mask_rows)(factors[mode], chunk * kChunkRows,
                                      slice(masks_[mode], chunk * kChunkRows, kChunkRows));
    });
  }
}

void Sieve::apply(Block& block) const {
  if (sifted_.empty()) return;
  std::array<uint32_t, kBlockCells> shared;
  shared.fill(~0U);
  for (const int mode : sifted_) {
    const uint32_t* masks = masks_[mode].data();
    for (size_t i = 0; i < block.size; ++i) shared[i] &= masks[block.index[mode][i]];
  }
  HWY_DYNAMIC_DISPATCH(keep_cells)(block, modes_, shared.data());
}

}  // namespace tidecp::tensor
#endif

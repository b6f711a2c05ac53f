// The reading of a packed row for one instruction set, so that other loops can inline it. As
// Highway requires, it may be included once for each.

#if defined(TIDECP_FACTORS_PACKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDECP_FACTORS_PACKING_INL_H
#undef TIDECP_FACTORS_PACKING_INL_H
#else
#define TIDECP_FACTORS_PACKING_INL_H
#endif

#include <hwy/highway.h>

#include <array>

#include "factors/packing.h"

HWY_BEFORE_NAMESPACE();
namespace tidecp::factors::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// For each mask of eight columns, how many nonzeros come before each.
inline constexpr auto kRanks = [] {
  std::array<std::array<uint8_t, 8>, 256> ranks{};
  for (unsigned mask = 0; mask < ranks.size(); ++mask) {
    for (int i = 0; i < 8; ++i) ranks[mask][i] = std::popcount(mask & ~(~0U << i));
  }
  return ranks;
}();

// Calls visit(tag, column, values) for all columns of a row, zeros included, some at a time.
// Returns its words. With masked loads it takes no branch that depends on the row.
template <class Visit>
HWY_INLINE size_t expand_row(const Word* packed, size_t width, Visit visit) {
  const Word* next = packed + mask_words(width);
  size_t column = 0;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  const hn::FixedTag<float, 8> d;
  const hn::RebindToSigned<decltype(d)> di;
  const hn::Rebind<uint8_t, decltype(d)> bytes;
  for (; column + 8 <= width; column += 8) {
    const uint8_t* mask = reinterpret_cast<const uint8_t*>(packed) + column / 8;
    const size_t count = std::popcount(*mask);
    const auto values =
        hn::MaskedLoad(hn::FirstN(d, count), d, reinterpret_cast<const float*>(next));
    const auto ranks = hn::PromoteTo(di, hn::LoadU(bytes, kRanks[*mask].data()));
    const uint64_t bits = *mask;
    visit(d, column,
          hn::IfThenElseZero(hn::LoadMaskBits(d, reinterpret_cast<const uint8_t*>(&bits)),
                             hn::TableLookupLanes(values, hn::IndicesFromVec(d, ranks))));
    next += count;
  }
#endif
  const hn::CappedTag<float, 1> one;
  for (; column < width; ++column) {
    const bool is_set = (packed[column / 32] >> column % 32 & 1) != 0;
    visit(one, column, hn::Set(one, is_set ? std::bit_cast<float>(*next++) : 0));
  }
  return next - packed;
}

}  // namespace tidecp::factors::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

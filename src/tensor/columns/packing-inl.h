// The loops of packing.h for one instruction set, so that those of column.cc can inline them. As
// Highway requires, it may be included once for each.

#if defined(TIDECP_TENSOR_PACKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDECP_TENSOR_PACKING_INL_H
#undef TIDECP_TENSOR_PACKING_INL_H
#else
#define TIDECP_TENSOR_PACKING_INL_H
#endif

#include <hwy/highway.h>

#include "tensor/columns/packing.h"

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Numbers = std::array<uint32_t, kBlockCells>;

HWY_INLINE Frame frame_of(std::span<const uint32_t> numbers) {
  uint32_t least = ~0U;
  uint32_t most = 0;
  for (const uint32_t number : numbers) {
    least = std::min(least, number);
    most = std::max(most, number);
  }
  return {least, static_cast<uint8_t>(std::bit_width(most - least))};
}

#if HWY_MAX_BYTES >= 32 && !HWY_HAVE_SCALABLE
// For each lane, the 32 bits that start at its `bit` of the vector at `packed`.
template <class D>
HWY_INLINE hn::Vec<D> bits_at(D d, const uint8_t* packed, hn::Vec<D> bit) {
  const auto words = hn::BitCast(d, hn::LoadU(hn::Repartition<uint8_t, D>(), packed));
  const auto word = hn::ShiftRight<5>(bit);
  const auto low = hn::IndicesFromVec(d, word);
  const auto high = hn::IndicesFromVec(d, (word + hn::Set(d, 1)) & hn::Set(d, hn::Lanes(d) - 1));
  const auto down = bit & hn::Set(d, 31);
  return (hn::TableLookupLanes(words, low) >> down) |
         (hn::ShiftLeft<1>(hn::TableLookupLanes(words, high)) << (hn::Set(d, 31) - down));
}
#endif

HWY_INLINE void unpack_any(const uint8_t* packed, Frame frame, size_t size, uint32_t* numbers) {
#if HWY_MAX_BYTES >= 32 && !HWY_HAVE_SCALABLE
  // Eight numbers fill whole bytes, so the same two shuffles serve every vector of a column.
  const hn::CappedTag<uint32_t, 16> d;
  const uint32_t lanes = hn::Lanes(d);
  const auto bit = hn::Iota(d, 0) * hn::Set(d, frame.width);
  const auto mask = hn::Set(d, frame.mask());
  // If a vector's numbers fit 16 bytes, one shuffle of bytes does it, and crosses no lanes.
  if (lanes * frame.width <= 128) {
    const hn::Repartition<uint8_t, decltype(d)> bytes;
    const auto from = (hn::ShiftRight<3>(bit) * hn::Set(d, 0x01010101) + hn::Set(d, 0x03020100)) &
                      hn::Set(d, 0x0f0f0f0f);
    const auto down = bit & hn::Set(d, 7);
    for (size_t i = 0; i < size; i += lanes, packed += lanes / 8 * frame.width) {
      const auto words = hn::TableLookupBytes(hn::LoadDup128(bytes, packed), from);
      hn::StoreU((words >> down & mask) + hn::Set(d, frame.base), d, numbers + i);
    }
    return;
  }
  for (size_t i = 0; i < size; i += lanes, packed += lanes / 8 * frame.width) {
    hn::StoreU((bits_at(d, packed, bit) & mask) + hn::Set(d, frame.base), d, numbers + i);
  }
#else
  for (size_t i = 0; i < size; ++i) numbers[i] = unpack_one(packed, frame, i);
#endif
}

// A constant size lets the compiler unroll the loop.
HWY_INLINE void unpack(const uint8_t* packed, Frame frame, size_t size, uint32_t* numbers) {
  if (size == kBlockCells) return unpack_any(packed, frame, kBlockCells, numbers);
  unpack_any(packed, frame, size, numbers);
}

// Appends words of `width` bits each.
HWY_INLINE void pack_words(std::span<const uint64_t> words, size_t width, uint8_t* packed) {
  uint64_t rest = 0;
  size_t bits = 0;
  for (const uint64_t word : words) {
    const uint64_t low = rest | word << bits;
    const uint64_t high = word >> 1 >> (63 - bits);
    std::memcpy(packed, &low, sizeof low);
    bits += width;
    packed += bits / 8;
    rest = bits >= 64 ? high : low >> (bits & 56);
    bits %= 8;
  }
  *packed = rest;
}

// The numbers fit the width, and those after the first `size` are zero. Vectors join them in pairs
// for as long as those fit a word, since each step of the last loop depends on the one before.
HWY_INLINE void pack_bits(const Numbers& numbers, size_t size, size_t width, uint8_t* packed) {
  if (width == 0) return;
  std::array<uint64_t, kBlockCells / 2> twos;
  std::memcpy(twos.data(), numbers.data(), sizeof twos);
  for (uint64_t& two : twos) two = (two & 0xffffffff) | two >> 32 << width;
  if (width > 16) return pack_words({twos.data(), (size + 1) / 2}, 2 * width, packed);
  std::array<uint64_t, kBlockCells / 4> fours;
  const hn::CappedTag<uint64_t, 8> d;
  for (size_t i = 0; i < fours.size(); i += hn::Lanes(d)) {
    auto even = hn::Zero(d);
    auto odd = hn::Zero(d);
    hn::LoadInterleaved2(d, &twos[2 * i], even, odd);
    hn::StoreU(even | hn::ShiftLeftSame(odd, static_cast<int>(2 * width)), d, &fours[i]);
  }
  // Eight numbers fill whole bytes.
#pragma clang loop vectorize(disable)
  for (size_t i = 0; i < size; i += 8, packed += width) {
    const uint64_t later = fours[i / 4 + 1];
    const std::array eight{fours[i / 4] | later << 1 << (4 * width - 1), later >> (64 - 4 * width)};
    std::memcpy(packed, eight.data(), sizeof eight);
  }
}

// Sets `out` to the numbers' distances from `base`, and then zeros.
HWY_INLINE void subtract(std::span<const uint32_t> numbers, uint32_t base, Numbers& out) {
  if (numbers.size() == kBlockCells) {
    for (size_t i = 0; i < kBlockCells; ++i) out[i] = numbers[i] - base;
    return;
  }
  out.fill(0);
  for (size_t i = 0; i < numbers.size(); ++i) out[i] = numbers[i] - base;
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

#include "tensor/columns/column.h"

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/columns/column.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "tensor/columns/packing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {

using Tag = hn::CappedTag<uint32_t, 16>;

template <class Mask>
HWY_INLINE void mark(Marks& marks, size_t first, Mask mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(Tag(), mask, reinterpret_cast<uint8_t*>(&bits));
  marks.words[first / 64] |= bits << first % 64;
}

HWY_INLINE size_t count_wider(const Numbers& numbers, int width) {
  const Tag d;
  const auto most = hn::Set(d, (1U << width) - 1);
  size_t count = 0;
  for (size_t i = 0; i < kBlockCells; i += hn::Lanes(d)) {
    count += hn::CountTrue(d, hn::Lt(most, hn::LoadU(d, &numbers[i])));
  }
  return count;
}

// Narrows the low bits for as long as that saves space.
HWY_INLINE void choose_patches(const Numbers& numbers, size_t size, Coding& coding) {
  const int widest = coding.low;
  size_t best = size * widest;
  size_t last = ~size_t{0};
  for (int low = widest - 1; low >= 0; --low) {
    const size_t patches = count_wider(numbers, low);
    const size_t bits = size * low + 8 * sizeof(Marks) + patches * (widest - low);
    if (bits >= std::exchange(last, bits)) break;
    if (bits >= best) continue;
    best = bits;
    coding.low = low;
    coding.high = widest - low;
    coding.patches = patches;
  }
}

HWY_INLINE void pack_with_patches(Numbers& numbers, size_t size, Coding coding, uint8_t* packed) {
  const Tag d;
  const auto low = hn::Set(d, (1U << coding.low) - 1);
  alignas(64) Numbers patches{};
  size_t count = 0;
  Marks marks;
  for (size_t i = 0; i < kBlockCells; i += hn::Lanes(d)) {
    const auto whole = hn::LoadU(d, &numbers[i]);
    const auto wide = hn::Lt(low, whole);
    mark(marks, i, wide);
    const auto high = hn::Compress(hn::ShiftRightSame(whole, coding.low), wide);
    hn::StoreU(high, d, &patches[count]);  // The lanes after those that are wide hold zeros.
    count += hn::CountTrue(d, wide);
    hn::StoreU(whole & low, d, &numbers[i]);
  }
  pack_bits(numbers, size, coding.low, packed);
  packed += packed_bytes(size, coding.low);
  std::memcpy(packed, &marks, sizeof marks);
  pack_bits(patches, count, coding.high, packed + sizeof marks);
}

HWY_INLINE void take_steps(std::span<const uint32_t> numbers, Frame frame, Numbers& steps) {
  const auto mask = static_cast<uint32_t>(frame.mask());
  for (size_t i = 1; i < numbers.size(); ++i) steps[i] = (numbers[i] - numbers[i - 1]) & mask;
}

Coding encode_numbers(std::span<const uint32_t> numbers, Style style, uint8_t* packed) {
  const size_t size = numbers.size();
  const Frame frame = size == kBlockCells ? HWY_NAMESPACE::frame_of(numbers.first(kBlockCells))
                                          : HWY_NAMESPACE::frame_of(numbers);
  Coding coding{.base = frame.base, .width = frame.width, .low = frame.width};
  if (frame.width == 0) return coding;
  coding.style = style;
  alignas(64) Numbers coded;
  subtract(numbers, frame.base, coded);
  if (style == Style::kSteps) {
    size == kBlockCells ? take_steps(numbers.first(kBlockCells), frame, coded)
                        : take_steps(numbers, frame, coded);
    uint32_t all = 0;
    for (const uint32_t step : coded) all |= step;
    coding.low = std::bit_width(all);
  }
  if (style != Style::kPlain) choose_patches(coded, size, coding);
  if (coding.patches == 0) {
    pack_bits(coded, size, coding.low, packed);
  } else {
    pack_with_patches(coded, size, coding, packed);
  }
  return coding;
}

// A column's patches, unpacked. A vector may be loaded from just after the last.
using Patches = std::array<uint32_t, kBlockCells + 16>;

HWY_INLINE void add_patches(const Column& column, const Patches& patches,
                            uint32_t* __restrict out) {
  const int low_bits = column.coding.low;
  const Marks marks = column.patched();
  const uint32_t* next = patches.data();
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  const Tag d;
#pragma clang loop unroll(full)
  for (size_t i = 0; i < kBlockCells; i += 16) {
    const auto wide = static_cast<uint16_t>(marks.words[i / 64] >> i % 64);
    // This release of Highway has no operation that expands a vector. The form that zeroes the
    // other lanes would, on AMD's processors, wait for the last value of its register.
    const __m512i high = hn::ShiftLeftSame(hn::LoadU(d, next), low_bits).raw;
    const __m512i low = hn::LoadU(d, out + i).raw;
    const __m512i spread = _mm512_mask_expand_epi32(high, wide, high);
    _mm512_storeu_si512(out + i, _mm512_mask_add_epi32(low, wide, low, spread));
    next += std::popcount(wide);
  }
#elif HWY_ARCH_X86 && HWY_TARGET == HWY_AVX2
  // For each set of eight lanes, the patch that each of them takes.
  alignas(64) static constexpr auto kRanks = [] {
    std::array<std::array<uint8_t, 8>, 256> ranks{};
    for (uint32_t wide = 0; wide < ranks.size(); ++wide) {
      for (int lane = 0; lane < 8; ++lane) ranks[wide][lane] = std::popcount(wide % (1U << lane));
    }
    return ranks;
  }();
  const Tag d;
#pragma clang loop unroll(full)
  for (size_t i = 0; i < kBlockCells; i += 8) {
    const uint64_t wide = marks.words[i / 64] >> i % 64 & 255;
    const auto ranks = hn::PromoteTo(d, hn::Load(hn::Rebind<uint8_t, Tag>(), kRanks[wide].data()));
    const auto spread = hn::TableLookupLanes(hn::LoadU(d, next), hn::IndicesFromVec(d, ranks));
    const auto is_wide = hn::LoadMaskBits(d, reinterpret_cast<const uint8_t*>(&wide));
    const auto high = hn::IfThenElseZero(is_wide, hn::ShiftLeftSame(spread, low_bits));
    hn::StoreU(hn::LoadU(d, out + i) + high, d, out + i);
    next += std::popcount(wide);
  }
#else
  marks.for_each([&](size_t i) { out[i] += *next++ << low_bits; });
#endif
}

HWY_INLINE void add_up_steps(Coding coding, size_t size, uint32_t* out) {
  const auto mask = static_cast<uint32_t>(coding.most() - coding.base);
#if HWY_MAX_BYTES >= 32 && !HWY_HAVE_SCALABLE
  const Tag d;
  constexpr uint32_t kLanes = hn::MaxLanes(Tag());
  const auto lane = hn::Iota(d, 0);
  const auto last = hn::Set(d, kLanes - 1);
  auto earlier = hn::Zero(d);
  for (size_t i = 0; i < size; i += kLanes) {
    auto sums = hn::LoadU(d, out + i);
    // Shuffles are cheapest within groups of four lanes, so those are summed first.
    sums += hn::ShiftLeftLanes<1>(d, sums);
    sums += hn::ShiftLeftLanes<2>(d, sums);
    for (uint32_t back = 4; back < kLanes; back *= 2) {
      const auto from = hn::IndicesFromVec(d, ((lane | hn::Set(d, 3)) - hn::Set(d, back)) & last);
      sums += hn::IfThenZeroElse(hn::FirstN(d, back), hn::TableLookupLanes(sums, from));
    }
    hn::StoreU(((earlier + sums) & hn::Set(d, mask)) + hn::Set(d, coding.base), d, out + i);
    earlier += hn::TableLookupLanes(sums, hn::IndicesFromVec(d, last));
  }
#else
  uint32_t sum = 0;
  for (size_t i = 0; i < size; ++i) out[i] = coding.base + ((sum += out[i]) & mask);
#endif
}

void decode_numbers(const Column& column, uint32_t* out) {
  const Coding coding = column.coding;
  if (coding.width == 0) return void(std::fill_n(out, kBlockCells, coding.base));
  const bool steps = coding.style == Style::kSteps;
  alignas(64) Patches patches;
  unpack_any(column.patches(), {0, coding.high}, coding.patches, patches.data());
  HWY_NAMESPACE::unpack(column.packed, {steps ? 0 : coding.base, coding.low}, column.size, out);
  if (coding.patches != 0) add_patches(column, patches, out);
  if (!steps) return;
  column.size == kBlockCells ? add_up_steps(coding, kBlockCells, out)
                             : add_up_steps(coding, column.size, out);
}

void decode_counts(const Column& column, double* out) {
  if (column.coding.style == Style::kDoubles) {
    return void(std::memcpy(out, column.packed, column.size * sizeof *out));
  }
  if (column.coding.width == 0) return void(std::fill_n(out, kBlockCells, column.coding.base));
  alignas(64) Numbers whole{};
  decode_numbers(column, whole.data());
  std::ranges::copy(whole, out);
}

uint32_t number_at(const Column& column, size_t i) {
  const Coding coding = column.coding;
  if (coding.style == Style::kSteps) {
    alignas(64) Numbers all;
    decode_numbers(column, all.data());
    return all[i];
  }
  const uint32_t low = unpack_one(column.packed, {coding.base, coding.low}, i);
  if (coding.patches == 0) return low;
  const auto [first, second] = column.patched().words;
  const uint64_t word = i < 64 ? first : second;
  const size_t earlier =
      std::popcount(word & ~(~uint64_t{0} << i % 64)) + i / 64 * std::popcount(first);
  const uint32_t high = unpack_one(column.patches(), {0, coding.high}, earlier);
  return low + ((word >> i % 64 & 1) * high << coding.low);
}

Marks numbers_like(const Numbers& numbers, uint32_t mask, uint32_t wanted) {
  const Tag d;
  Marks marks;
  for (size_t i = 0; i < kBlockCells; i += hn::Lanes(d)) {
    mark(marks, i, hn::Eq(hn::LoadU(d, &numbers[i]) & hn::Set(d, mask), hn::Set(d, wanted)));
  }
  return marks;
}

Marks equal_to(const Column& column, uint32_t number) {
  alignas(64) Numbers numbers;
  decode_numbers(column, numbers.data());
  Marks marks = HWY_NAMESPACE::numbers_like(numbers, ~0U, number);
  marks &= Marks::first(column.size);
  return marks;
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

HWY_EXPORT(encode_numbers);
HWY_EXPORT(decode_numbers);
HWY_EXPORT(decode_counts);
HWY_EXPORT(number_at);
HWY_EXPORT(equal_to);
HWY_EXPORT(numbers_like);

Marks numbers_like(const std::array<uint32_t, kBlockCells>& numbers, uint32_t mask,
                   uint32_t wanted) {
  return HWY_DYNAMIC_DISPATCH(numbers_like)(numbers, mask, wanted);
}

Coding encode_numbers(std::span<const uint32_t> numbers, Style style, uint8_t* packed) {
  return HWY_DYNAMIC_DISPATCH(encode_numbers)(numbers, style, packed);
}

Coding encode_doubles(std::span<const double> counts, uint8_t* packed) {
  std::memcpy(packed, counts.data(), counts.size_bytes());
  return {.style = Style::kDoubles, .low = 64};
}

void Column::numbers(uint32_t* out) const { HWY_DYNAMIC_DISPATCH(decode_numbers)(*this, out); }

void Column::counts(double* out) const { HWY_DYNAMIC_DISPATCH(decode_counts)(*this, out); }

Marks Column::equal_to(uint32_t number) const {
  return HWY_DYNAMIC_DISPATCH(equal_to)(*this, number);
}

uint32_t Column::number(size_t i) const { return HWY_DYNAMIC_DISPATCH(number_at)(*this, i); }

double Column::count(size_t i) const {
  if (coding.style != Style::kDoubles) return number(i);
  double count = 0;
  std::memcpy(&count, packed + i * sizeof count, sizeof count);
  return count;
}

void write_column(wire::Writer& writer, const Column& column) {
  const Coding coding = column.coding;
  writer.put(coding.base);
  writer.put(static_cast<uint8_t>(coding.width << 2 | static_cast<int>(coding.style)));
  if (coding.style == Style::kPatched || coding.style == Style::kSteps) {
    writer.put(std::array{coding.low, coding.high});
  }
  writer.raw(column.packed, coding.bytes(column.size));
}

Column read_column(wire::Reader& reader, size_t size, uint8_t* room) {
  Column column{{.base = reader.get<uint32_t>()}, room, size};
  Coding& coding = column.coding;
  const auto form = reader.get<uint8_t>();
  coding.low = coding.width = form >> 2;
  coding.style = static_cast<Style>(form & 3);
  if (coding.style == Style::kPatched || coding.style == Style::kSteps) {
    coding.low = reader.get<uint8_t>();
    coding.high = reader.get<uint8_t>();
  }
  if (coding.width > 32 || coding.low + coding.high > coding.width) {
    throw Error(Code::kCorrupt, "a column is too wide");
  }
  if (coding.style == Style::kDoubles) coding.low = 64;
  const auto copy = [&](size_t bytes) {
    room += reader.raw(bytes).copy(reinterpret_cast<char*>(room), bytes);
  };
  copy(packed_bytes(size, coding.low));
  if (coding.high == 0) return column;
  copy(sizeof(Marks));
  coding.patches = column.patched().count();
  copy(packed_bytes(coding.patches, coding.high));
  return column;
}

}  // namespace tidecp::tensor
#endif

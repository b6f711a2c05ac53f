#include "tensor/packing.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "tensor/loops.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/packing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// The compiler vectorises these two for each target.
Frame frame_of(std::span<const uint32_t> numbers) {
  uint32_t least = ~0U;
  uint32_t most = 0;
  for (const uint32_t number : numbers) {
    least = std::min(least, number);
    most = std::max(most, number);
  }
  return {least, static_cast<uint8_t>(std::bit_width(most - least))};
}

bool to_whole(std::span<const double> counts, uint32_t* whole) {
  size_t lossy = 0;
  for (size_t i = 0; i < counts.size(); ++i) {
    const auto number = static_cast<int32_t>(std::min(0x1p30, std::max(0.0, counts[i])));
    whole[i] = number;
    lossy += number != counts[i];
  }
  return lossy == 0;
}

HWY_INLINE void unpack_any(const uint8_t* packed, Frame frame, size_t size, uint32_t* numbers) {
#if HWY_MAX_BYTES >= 32 && !HWY_HAVE_SCALABLE
  // Eight numbers fill whole bytes, so the same two shuffles serve every vector of a column.
  const hn::CappedTag<uint32_t, 16> d;
  const uint32_t lanes = hn::Lanes(d);
  const auto bit = hn::Iota(d, 0) * hn::Set(d, frame.width);
  const auto word = hn::ShiftRight<5>(bit);
  const auto low = hn::IndicesFromVec(d, word);
  const auto high = hn::IndicesFromVec(d, (word + hn::Set(d, 1)) & hn::Set(d, lanes - 1));
  const auto down = bit & hn::Set(d, 31);
  const auto up = hn::Set(d, 31) - down;
  const auto mask = hn::Set(d, frame.mask());
  for (size_t i = 0; i < size; i += lanes, packed += lanes / 8 * frame.width) {
    const auto words = hn::BitCast(d, hn::LoadU(hn::Repartition<uint8_t, decltype(d)>(), packed));
    const auto joined = (hn::TableLookupLanes(words, low) >> down) |
                        (hn::ShiftLeft<1>(hn::TableLookupLanes(words, high)) << up);
    hn::StoreU((joined & mask) + hn::Set(d, frame.base), d, numbers + i);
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

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

static_assert(std::endian::native == std::endian::little);

HWY_EXPORT(frame_of);
HWY_EXPORT(to_whole);
HWY_EXPORT(unpack);

Frame frame_of(std::span<const uint32_t> numbers) {
  return HWY_DYNAMIC_DISPATCH(frame_of)(numbers);
}

bool to_whole(std::span<const double> counts, uint32_t* whole) {
  return HWY_DYNAMIC_DISPATCH(to_whole)(counts, whole);
}

void unpack(const uint8_t* packed, Frame frame, size_t size, uint32_t* numbers) {
  HWY_DYNAMIC_DISPATCH(unpack)(packed, frame, size, numbers);
}

namespace {

// Each step depends on the last, so it takes as many numbers as fit in a word. Returns how many it
// has packed, which fill whole bytes if kGroup is over 1.
template <size_t kGroup>
size_t pack_groups(std::span<const uint32_t> numbers, Frame frame, uint8_t* packed) {
  const size_t size = kGroup > 1 ? numbers.size() / 8 * 8 : numbers.size();
  uint64_t word = 0;
  size_t bits = 0;
  for (size_t i = 0; i < size; i += kGroup) {
    uint64_t group = 0;
    for (size_t k = 0; k < kGroup; ++k)
      group |= uint64_t{numbers[i + k] - frame.base} << k * frame.width;
    word |= group << bits;
    bits += kGroup * frame.width;
    std::memcpy(packed, &word, sizeof word);
    packed += bits / 8;
    word >>= bits / 8 * 8;
    bits %= 8;
  }
  return size;
}

}  // namespace

void pack(std::span<const uint32_t> numbers, Frame frame, uint8_t* packed) {
  if (frame.width == 0) return;
  const size_t done = frame.width <= 7    ? pack_groups<8>(numbers, frame, packed)
                      : frame.width <= 14 ? pack_groups<4>(numbers, frame, packed)
                      : frame.width <= 28 ? pack_groups<2>(numbers, frame, packed)
                                          : 0;
  pack_groups<1>(numbers.subspan(done), frame, packed + done / 8 * frame.width);
}

using PackedBlock = std::array<uint8_t, packed_bytes(kBlockCells, 32) + kPackingSlack>;

void write_numbers(wire::Writer& writer, std::span<const uint32_t> numbers) {
  PackedBlock packed;
  for (size_t first = 0; first < numbers.size(); first += kBlockCells) {
    const auto block = slice(numbers, first, kBlockCells);
    const Frame frame = frame_of(block);
    pack(block, frame, packed.data());
    writer.put(frame.base);
    writer.put(frame.width);
    writer.raw(packed.data(), packed_bytes(block.size(), frame.width));
  }
}

void read_numbers(wire::Reader& reader, std::span<uint32_t> numbers) {
  PackedBlock packed{};
  std::array<uint32_t, kBlockCells> unpacked;
  for (size_t first = 0; first < numbers.size(); first += kBlockCells) {
    const auto block = slice(numbers, first, kBlockCells);
    const Frame frame{reader.get<uint32_t>(), reader.get<uint8_t>()};
    if (frame.width > 32) throw Error(Code::kCorrupt, "a column is {} bits wide", frame.width);
    const BytesView bytes = reader.raw(packed_bytes(block.size(), frame.width));
    std::memcpy(packed.data(), bytes.data(), bytes.size());
    unpack(packed.data(), frame, block.size(), unpacked.data());
    std::copy_n(unpacked.begin(), block.size(), block.begin());
  }
}

void write_counts(wire::Writer& writer, std::span<const double> counts) {
  std::array<uint32_t, kBlockCells> whole;
  for (size_t first = 0; first < counts.size(); first += kBlockCells) {
    const auto block = slice(counts, first, kBlockCells);
    const bool are_whole = to_whole(block, whole.data());
    writer.put(are_whole);
    if (are_whole) {
      write_numbers(writer, slice(whole, 0, block.size()));
    } else {
      writer.raw(block.data(), block.size_bytes());
    }
  }
}

void read_counts(wire::Reader& reader, std::span<double> counts) {
  std::array<uint32_t, kBlockCells> whole;
  for (size_t first = 0; first < counts.size(); first += kBlockCells) {
    const auto block = slice(counts, first, kBlockCells);
    if (reader.get<bool>()) {
      read_numbers(reader, slice(whole, 0, block.size()));
      std::copy_n(whole.begin(), block.size(), block.begin());
      continue;
    }
    for (double& count : block) {
      count = reader.get<double>();
      if (!std::isfinite(count)) throw Error(Code::kCorrupt, "a count is not finite");
    }
  }
}

}  // namespace tidecp::tensor
#endif

#include "tensor/columns/packing.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "tensor/columns/loops.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/columns/packing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "tensor/columns/packing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tidecp::tensor::HWY_NAMESPACE {

// The compiler vectorises this for each target.
bool to_whole(std::span<const double> counts, uint32_t* whole) {
  size_t lossy = 0;
  for (size_t i = 0; i < counts.size(); ++i) {
    const auto number = static_cast<int32_t>(std::min(0x1p30, std::max(0.0, counts[i])));
    whole[i] = number;
    lossy += number != counts[i];
  }
  return lossy == 0;
}

void pack(std::span<const uint32_t> numbers, Frame frame, uint8_t* packed) {
  alignas(64) Numbers distances;
  subtract(numbers, frame.base, distances);
  pack_bits(distances, numbers.size(), frame.width, packed);
}

}  // namespace tidecp::tensor::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::tensor {

static_assert(std::endian::native == std::endian::little);

HWY_EXPORT(frame_of);
HWY_EXPORT(to_whole);
HWY_EXPORT(unpack);
HWY_EXPORT(pack);

Frame frame_of(std::span<const uint32_t> numbers) {
  return HWY_DYNAMIC_DISPATCH(frame_of)(numbers);
}

bool to_whole(std::span<const double> counts, uint32_t* whole) {
  return HWY_DYNAMIC_DISPATCH(to_whole)(counts, whole);
}

void unpack(const uint8_t* packed, Frame frame, size_t size, uint32_t* numbers) {
  HWY_DYNAMIC_DISPATCH(unpack)(packed, frame, size, numbers);
}

void pack(std::span<const uint32_t> numbers, Frame frame, uint8_t* packed) {
  HWY_DYNAMIC_DISPATCH(pack)(numbers, frame, packed);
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
  for (size_t first = 0; first < numbers.size(); first += kBlockCells) {
    const auto block = slice(numbers, first, kBlockCells);
    const Frame frame{reader.get<uint32_t>(), reader.get<uint8_t>()};
    if (frame.width > 32) throw Error(Code::kCorrupt, "a column is {} bits wide", frame.width);
    const BytesView bytes = reader.raw(packed_bytes(block.size(), frame.width));
    if (block.size() == kBlockCells && reader.rest().size() >= kPackingSlack) {
      unpack(reinterpret_cast<const uint8_t*>(bytes.data()), frame, kBlockCells, block.data());
      continue;
    }
    PackedBlock packed{};
    std::array<uint32_t, kBlockCells> unpacked;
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

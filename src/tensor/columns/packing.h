#pragma once

// Columns of 32-bit numbers, each stored as its distance from the least, in just enough bits.

#include <cstring>
#include <span>

#include "base/wire.h"
#include "tensor/columns/block.h"

namespace tidecp::tensor {

struct Frame {
  uint32_t base = 0;
  uint8_t width = 0;  // In bits, at most 32.

  uint64_t mask() const { return (uint64_t{1} << width) - 1; }
};

// Packed bytes are followed by this many more that may be read or overwritten.
inline constexpr size_t kPackingSlack = 64;

constexpr size_t packed_bytes(size_t numbers, size_t width) { return (numbers * width + 7) / 8; }

Frame frame_of(std::span<const uint32_t> numbers);

// At most kBlockCells of them.
void pack(std::span<const uint32_t> numbers, Frame frame, uint8_t* packed);

// `numbers` has room for kBlockCells, whatever the size.
void unpack(const uint8_t* packed, Frame frame, size_t size, uint32_t* numbers);

inline uint32_t unpack_one(const uint8_t* packed, Frame frame, size_t i) {
  const size_t bit = i * frame.width;
  uint64_t word = 0;
  std::memcpy(&word, packed + bit / 8, sizeof word);
  return frame.base + static_cast<uint32_t>((word >> (bit % 8)) & frame.mask());
}

// Converts the counts, and returns whether that lost nothing.
bool to_whole(std::span<const double> counts, uint32_t* whole);

// The wire forms pack by the block, so that an outlier widens only its own. They omit the size.
void write_numbers(wire::Writer& writer, std::span<const uint32_t> numbers);
void read_numbers(wire::Reader& reader, std::span<uint32_t> numbers);
void write_counts(wire::Writer& writer, std::span<const double> counts);
void read_counts(wire::Reader& reader, std::span<double> counts);

}  // namespace tidecp::tensor

#pragma once

// How a block stores one column of at most kBlockCells numbers.
//
// Each number is taken as its distance from the least. Most distances are short and a few are long,
// so a tight column keeps only the `low` bits of all, then a bit for each that needs more, and then
// the `high` bits of those, which are its *patches*.

#include "tensor/columns/packing.h"

namespace tidecp::tensor {

enum class Style : uint8_t {
  kPlain,    // No patches. It is the quickest to make.
  kPatched,  // With patches, if they make it smaller.
  kSteps,    // The same, for the step from each number to the next, modulo 2^width.
  kDoubles,  // For counts that are not small and whole.
};

// Decoding a block makes several, so it has no defaults to set.
struct Coding {
  uint32_t base;
  uint8_t width : 6;  // Of the longest distance from `base`.
  Style style : 2;
  uint8_t low;
  uint8_t high;
  uint8_t patches;

  // No number is larger.
  uint64_t most() const { return base + Frame{base, width}.mask(); }

  size_t bytes(size_t size) const {
    return packed_bytes(size, low) + (patches == 0 ? 0 : sizeof(Marks)) +
           packed_bytes(patches, high);
  }
};

// Room for any column, with its slack.
inline constexpr size_t kMostColumnBytes = kBlockCells * sizeof(double) + kPackingSlack;

Coding encode_numbers(std::span<const uint32_t> numbers, Style style, uint8_t* packed);
Coding encode_doubles(std::span<const double> counts, uint8_t* packed);

// Cells are sorted, so their first two indexes mostly rise by a little.
constexpr Style tight_style(int mode) { return mode < 2 ? Style::kSteps : Style::kPatched; }

// A view of an encoded column, which kPackingSlack readable bytes follow.
struct Column {
  Coding coding;
  const uint8_t* packed;
  size_t size;

  // Both write into room for kBlockCells, whatever the size.
  void numbers(uint32_t* out) const;
  void counts(double* out) const;

  // A column of steps has to be decoded whole for these.
  uint32_t number(size_t i) const;
  double count(size_t i) const;

  Marks equal_to(uint32_t number) const;

  Marks patched() const {
    Marks marks;
    std::memcpy(&marks, packed + packed_bytes(size, coding.low), sizeof marks);
    return marks;
  }
  const uint8_t* patches() const { return packed + packed_bytes(size, coding.low) + sizeof(Marks); }
};

// Those of the numbers whose bits in `mask` are `wanted`.
Marks numbers_like(const std::array<uint32_t, kBlockCells>& numbers, uint32_t mask,
                   uint32_t wanted);

// The wire form, which omits the size.
void write_column(wire::Writer& writer, const Column& column);

// Copies the column into `room`, which has kMostColumnBytes.
Column read_column(wire::Reader& reader, size_t size, uint8_t* room);

}  // namespace tidecp::tensor

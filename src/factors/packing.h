#pragma once

// The sparse form of a row: a bit mask of its nonzero components, then those floats. Most host rows
// are zero in most components. Every bit pattern comes back as it went in, -0 included.

#include <bit>
#include <span>

#include "base/wire.h"
#include "tensor/kernels/matrix.h"

namespace tidecp::factors {

using Word = uint32_t;

// A challenger is wider than the rank until it is pruned.
inline constexpr size_t kMaxWidth = 2 * kMaxRank;

constexpr size_t mask_words(size_t width) { return (width + 31) / 32; }

inline constexpr size_t kMaxRowWords = mask_words(kMaxWidth) + kMaxWidth;

inline size_t packed_words(const Word* packed, size_t width) {
  size_t words = mask_words(width);
  for (size_t i = 0; i < mask_words(width); ++i) words += std::popcount(packed[i]);
  return words;
}

// Calls visit(column, word) for each nonzero entry, and returns where the row ends.
template <class SomeWord, class Visit>
SomeWord* for_each_entry(SomeWord* packed, size_t width, Visit visit) {
  SomeWord* next = packed + mask_words(width);
  for (size_t word = 0; word < mask_words(width); ++word) {
    for (Word bits = packed[word]; bits != 0; bits &= bits - 1)
      visit(32 * word + std::countr_zero(bits), *next++);
  }
  return next;
}

// `out` needs room for a dense row and its mask. Returns the words used.
size_t pack_row(const float* row, size_t width, Word* out);

// Sets all `width` floats of `row`.
void unpack_row(const Word* packed, size_t width, float* row);

// Adds a packed row to `row`, and returns its words.
size_t add_row(const Word* packed, size_t width, float* row);

// Copies one row from untrusted bytes to `out`, which needs room as in pack_row().
size_t read_packed_row(wire::Reader& reader, size_t width, Word* out);

// Throws kCorrupt past kMaxWidth.
size_t read_width(wire::Reader& reader);

// One row on the wire. Its width is not sent.
void write_row(wire::Writer& writer, const float* row, size_t width);
void read_row(wire::Reader& reader, float* row, size_t width);

}  // namespace tidecp::factors

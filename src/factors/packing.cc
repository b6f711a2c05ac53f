#include "factors/packing.h"

#include <algorithm>
#include <array>

namespace tidecp::factors {
namespace {

using Buffer = std::array<Word, kMaxRowWords>;

}  // namespace

size_t pack_row(const float* row, size_t width, Word* out) {
  size_t used = mask_words(width);
  for (size_t first = 0; first < width; first += 32) {
    Word mask = 0;
    for (size_t i = 0; i < std::min<size_t>(32, width - first); ++i) {
      const auto bits = std::bit_cast<Word>(row[first + i]);
      out[used] = bits;
      used += bits != 0;
      mask |= Word{bits != 0} << i;
    }
    out[first / 32] = mask;
  }
  return used;
}

void unpack_row(const Word* packed, size_t width, float* row) {
  const Word* value = packed + mask_words(width);
  for (size_t first = 0; first < width; first += 32) {
    Word mask = packed[first / 32];
    if (mask == ~Word{0}) {
      std::memcpy(row + first, value, 32 * sizeof(float));
      value += 32;
      continue;
    }
    std::fill_n(row + first, std::min<size_t>(32, width - first), 0.0F);
    for (; mask != 0; mask &= mask - 1) {
      row[first + std::countr_zero(mask)] = std::bit_cast<float>(*value++);
    }
  }
}

size_t add_row(const Word* packed, size_t width, float* row) {
  const Word* value = packed + mask_words(width);
  for (size_t first = 0; first < width; first += 32) {
    Word mask = packed[first / 32];
    if (mask == ~Word{0}) {
      for (size_t i = 0; i < 32; ++i) row[first + i] += std::bit_cast<float>(*value++);
      continue;
    }
    for (; mask != 0; mask &= mask - 1) {
      row[first + std::countr_zero(mask)] += std::bit_cast<float>(*value++);
    }
  }
  return value - packed;
}

size_t read_packed_row(wire::Reader& reader, size_t width, Word* out) {
  const size_t masks = mask_words(width);
  std::memcpy(out, reader.raw(masks * sizeof(Word)).data(), masks * sizeof(Word));
  if (width % 32 != 0 && out[masks - 1] >> (width % 32) != 0) {
    throw Error(Code::kCorrupt, "a row is wider than {}", width);
  }
  const size_t words = packed_words(out, width);
  const BytesView values = reader.raw((words - masks) * sizeof(Word));
  std::memcpy(out + masks, values.data(), values.size());
  return words;
}

size_t read_width(wire::Reader& reader) {
  const auto width = reader.get<size_t>();
  if (width > kMaxWidth) throw Error(Code::kCorrupt, "rows cannot be {} wide", width);
  return width;
}

void write_row(wire::Writer& writer, const float* row, size_t width) {
  check(width <= kMaxWidth, "a row is at most kMaxWidth wide");
  Buffer packed;
  writer.raw(packed.data(), pack_row(row, width, packed.data()) * sizeof(Word));
}

void read_row(wire::Reader& reader, float* row, size_t width) {
  check(width <= kMaxWidth, "a row is at most kMaxWidth wide");
  Buffer packed;
  read_packed_row(reader, width, packed.data());
  unpack_row(packed.data(), width, row);
}

}  // namespace tidecp::factors

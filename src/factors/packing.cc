#include "factors/packing.h"

#include <algorithm>
#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "factors/packing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// This must follow those two.
#include "factors/packing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tidecp::factors::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

size_t pack_row(const float* row, size_t width, Word* out) {
  const hn::CappedTag<Word, 16> d;
  const hn::RebindToFloat<decltype(d)> df;
  size_t used = mask_words(width);
  for (size_t first = 0; first < width; first += 32) {
    const size_t size = std::min<size_t>(32, width - first);
    Word mask = 0;
    size_t i = 0;
    for (; i + hn::Lanes(d) <= size; i += hn::Lanes(d)) {
      const auto words = hn::BitCast(d, hn::LoadU(df, row + first + i));
      const auto kept = hn::Ne(words, hn::Zero(d));
      uint64_t bits = 0;
      hn::StoreMaskBits(d, kept, reinterpret_cast<uint8_t*>(&bits));
      hn::StoreU(hn::Compress(words, kept), d, out + used);
      used += std::popcount(bits);
      mask |= bits << i;
    }
    for (; i < size; ++i) {
      const auto word = std::bit_cast<Word>(row[first + i]);
      out[used] = word;
      used += word != 0;
      mask |= Word{word != 0} << i;
    }
    out[first / 32] = mask;
  }
  return used;
}

void unpack_row(const Word* packed, size_t width, float* row) {
  expand_row(packed, width,
             [&](auto d, size_t j, auto values) HWY_ATTR { hn::StoreU(values, d, row + j); });
}

size_t add_row(const Word* packed, size_t width, float* row) {
  return expand_row(packed, width, [&](auto d, size_t j, auto values) HWY_ATTR {
    hn::StoreU(hn::Add(values, hn::LoadU(d, row + j)), d, row + j);
  });
}

}  // namespace tidecp::factors::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::factors {
namespace {

using Buffer = std::array<Word, kMaxRowWords>;

}  // namespace

HWY_EXPORT(pack_row);
HWY_EXPORT(unpack_row);
HWY_EXPORT(add_row);

size_t pack_row(const float* row, size_t width, Word* out) {
  return HWY_DYNAMIC_DISPATCH(pack_row)(row, width, out);
}

void unpack_row(const Word* packed, size_t width, float* row) {
  HWY_DYNAMIC_DISPATCH(unpack_row)(packed, width, row);
}

size_t add_row(const Word* packed, size_t width, float* row) {
  return HWY_DYNAMIC_DISPATCH(add_row)(packed, width, row);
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
#endif

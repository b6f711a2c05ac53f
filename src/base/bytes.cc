#include "base/bytes.h"

#include <xxhash.h>
#include <zstd.h>

#include <memory>

#include "base/error.h"

// This header makes the same hash use the widest vectors that the processor has.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

namespace tidecp {

uint64_t checksum(BytesView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// The result may be kept for long, so it gets only the room that it needs.
Bytes compress(BytesView bytes) {
  const size_t bound = ZSTD_compressBound(bytes.size());
  const auto out = std::make_unique_for_overwrite<char[]>(bound);  // NOLINT(*-avoid-c-arrays)
  const size_t size = ZSTD_compress(out.get(), bound, bytes.data(), bytes.size(), 1);
  check(ZSTD_isError(size) == 0, "zstd compresses into its own bound");
  return {out.get(), size};
}

Bytes decompress(BytesView bytes, size_t limit_bytes) {
  const auto size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > limit_bytes) throw Error(Code::kCorrupt, "not a zstd frame, or one past the limit");
  Bytes out(size, '\0');
  if (ZSTD_decompress(out.data(), out.size(), bytes.data(), bytes.size()) != size) {
    throw Error(Code::kCorrupt, "a damaged zstd frame");
  }
  return out;
}

}  // namespace tidecp

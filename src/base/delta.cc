#include "base/delta.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <memory>

#include "base/error.h"

namespace tidecp {

Bytes delta_of(BytesView now, BytesView before) {
  if (now == before) return {};
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  const int reach = std::clamp<int>(std::bit_width(now.size() + before.size()), 10, 27);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, reach);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_refPrefix(context.get(), before.data(), before.size());
  Bytes delta(ZSTD_compressBound(now.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), delta.data(), delta.size(), now.data(), now.size());
  check(ZSTD_isError(size) == 0, "zstd compresses into its own bound");
  delta.resize(size);
  return delta;
}

Bytes patched(BytesView before, BytesView delta) {
  if (delta.empty()) return Bytes(before);
  const auto size = ZSTD_getFrameContentSize(delta.data(), delta.size());
  if (size > UINT32_MAX) throw Error(Code::kCorrupt, "not a delta");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), before.data(), before.size());
  Bytes now(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), now.data(), size, delta.data(), delta.size()) != size)
    throw Error(Code::kCorrupt, "a damaged delta");
  return now;
}

}  // namespace tidecp

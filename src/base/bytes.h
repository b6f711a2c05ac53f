#pragma once

#include "base/types.h"

namespace tidecp {

uint64_t checksum(BytesView bytes, uint64_t seed = 0);

Bytes compress(BytesView bytes);

// Throws kCorrupt if `bytes` do not decode, or would grow past `limit_bytes`.
Bytes decompress(BytesView bytes, size_t limit_bytes = size_t{1} << 30);

}  // namespace tidecp

#pragma once

#include <span>

#include "fragments/laggards.h"
#include "fragments/receipt.h"

namespace tidecp::fragments {

// Fetches k fragments of each segment and decodes them. See Store::read.
std::vector<Bytes> read_segments(net::Rpc& rpc, Laggards& laggards,
                                 std::span<const SegmentRef> segments);

}  // namespace tidecp::fragments

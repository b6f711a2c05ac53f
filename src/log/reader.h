#pragma once

#include <span>

#include "log/laggards.h"
#include "log/receipt.h"

namespace tidecp::log {

// Fetches k fragments of each segment and decodes them. See Store::read.
std::vector<Bytes> read_segments(net::Rpc& rpc, Laggards& laggards,
                                 std::span<const SegmentRef> segments);

}  // namespace tidecp::log

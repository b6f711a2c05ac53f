#pragma once

#include "query/collector.h"
#include "tensor/files/extent.h"

namespace tidecp::query {

// A query's pass over cells that lie in sealed files. It reads only the pages that their indexes
// list. The extents of each file come in the order of their ranges.
void scan_files(std::span<const tensor::ExtentPointer> extents, const Sink& sink, Effort& effort);

}  // namespace tidecp::query

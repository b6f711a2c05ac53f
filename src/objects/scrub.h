#pragma once

#include "objects/shelf.h"
#include "objects/site.h"

namespace tidecp::objects {

// Reads this node's fragments again and again, so that the shelf finds rot while it can be
// repaired.
[[noreturn]] void scrub_forever(const Site& site, Shelf& shelf, double least_bytes_per_second);

}  // namespace tidecp::objects

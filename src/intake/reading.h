#pragma once

#include "intake/memory_plan.h"
#include "intake/policy.h"

namespace tidecp::intake {

// The memory that a batch takes on the node that reads and decodes it, before it can be priced.
struct Reading {
  uint64_t held = 0;
  uint64_t total = 0;
  uint64_t limit = 0;  // The node's, or 0 if it has none.

  bool is_large() const { return limit > 0 && total > kPolicy.least_large_reading_bytes; }

  // The room of the moment has no say in this. An empty node has room for any other batch.
  bool never_fits() const { return is_large() && !fits_beside(kMostBytesWhenEmpty); }

  bool fits(uint64_t resident_bytes) const {
    return !is_large() || fits_beside(static_cast<double>(resident_bytes) - held);
  }

 private:
  static constexpr double kMostBytesWhenEmpty = 40e6;

  bool fits_beside(double bytes) const {
    return bytes + total <= (1 - MemoryPolicy().system_share) * limit;
  }
};

}  // namespace tidecp::intake

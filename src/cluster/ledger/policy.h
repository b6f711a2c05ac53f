#pragma once

// The limits on what the ledger holds. docs/api.md states them.

#include "base/types.h"

namespace tidecp::ledger {

struct Policy {
  // A resend can be compared with any of the newest batches. The producers share a further budget
  // evenly for older ones, so a busy producer cannot push out the last batches of a quiet one.
  uint64_t newest_batches = 1'000'000;
  uint64_t older_batches = 500'000;

  // Ids with no cursor are kept for ever, as ranges of seq. Once the cluster has its most, it takes
  // no new such producer, and the others keep just enough room to send a few batches out of order.
  size_t most_ranges = 1'000'000;
  size_t most_ranges_of_producer = 10'000;
  size_t assured_ranges_of_producer = 16;

  // These bound the time for which cursors hold the node's lock.
  size_t cursors_in_page = 2000;
  size_t cursors_searched = 100'000;        // For one page.
  size_t cursors_forgotten_at_once = 8192;  // In each stage, as one version is published.

  size_t most_pins = 10'000;
  size_t most_pinned_versions = 1024;

  // Each version keeps its components and its placement, which may be large. One version can always
  // be pinned, and no further one that would take the pinned ones past this. Findings have as much
  // again, and past that are read from the fragment store.
  size_t most_pinned_bytes = size_t{64} << 20;
};

inline constexpr Policy kPolicy;

}  // namespace tidecp::ledger

#pragma once

#include "base/types.h"

namespace tidecp::intake {

struct Policy {
  // A sensor that takes local time for UTC is up to 14 hours ahead, and its rows are still wanted.
  uint64_t most_seconds_ahead = 24 * 3600;

  // A refused batch is sent and decoded again, so it first waits for a place in the queue.
  // It is refused at once if both so many queues' worth and so many batches are waiting.
  uint64_t queues_in_line = 4;
  size_t least_batches_in_line = 16;

  // By how much of its cells a full cluster may grow in order to move its window.
  double reserve_share = 0.05;

  // What one node may write for that to full disks, which keep 32 MiB beyond a checkpoint's room.
  uint64_t reserve_bytes = uint64_t{8} << 20;
  double reserve_share_of_saved = 0.01;

  // A batch is large if it would take more than this share of an empty cluster's room, and has more
  // entries or labels than this. A limit that has no room for less is at fault, and not the batch.
  double large_batch_share = 0.1;
  uint64_t least_large_batch = 20'000;
  uint64_t least_large_reading_bytes = uint64_t{4} << 20;  // Likewise, to read and decode it.

  // A batch that does not fit by itself makes the cluster count as full for this long.
  Duration full_after_large_batch = 3s;
};

inline constexpr Policy kPolicy;

// Rows for the history are refused while its late stripes hold more entries than either of these.
struct LateLimits {
  uint64_t entries_per_worker = 16'000'000;
  uint64_t entries = 64'000'000;
};

}  // namespace tidecp::intake

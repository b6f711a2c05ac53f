#pragma once

#include "base/types.h"

namespace tidecp::objects {

// See journal/objects.md for what was measured.
struct Policy {
  // A chunk is what one node holds of one segment. A read of any part of it checks all of it. A
  // small object gets a smaller k, so that its chunks are not mostly headers.
  uint64_t chunk_bytes = 64 << 10;
  uint64_t least_chunk_bytes = 128;

  // A node codes about this many bytes of chunks at a time, which bounds its memory.
  uint64_t span_bytes = 8 << 20;

  // And a read fetches about so many at a time, since chunks are too small to spill.
  uint64_t read_bytes = 16 << 20;

  // What a node decodes for other readers at a time, how many of those it keeps at most, and for
  // how long after their last use.
  uint64_t strip_bytes = 4 << 20;
  size_t strips_kept = 16;
  Duration strip_life = 20s;

  // A holder syncs after this many bytes, so that no long sync holds up those of batches.
  uint64_t sync_bytes = 4 << 20;

  // After coding a span for a repair, a node rests for this multiple of the time that it took.
  double repair_rest = 1;

  // One record commits the repairs of up to this many objects, or of this many bytes for each node.
  size_t repair_objects = 64;
  uint64_t repair_bytes_per_node = 64 << 20;

  // An object is coded again once k could grow by this factor, and the same nodes have been up for
  // `settling`.
  double least_gain = 1.25;
  Duration settling = 10s;

  // An object is freed once no book has named it for this long.
  Duration grace = 10s;

  // The scrub reads faster than the log's does, if it could not otherwise finish in this time.
  Duration longest_scrub = 7 * 24h;
};

}  // namespace tidecp::objects

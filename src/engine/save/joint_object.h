#pragma once

// In a large cluster each worker's part of a checkpoint is small, and coding each over all nodes
// would take a message between every two. So the parts go into one *joint* object. Each is a table
// with the place and checksum of its segments, and then those.

#include "engine/save/checkpoint_format.h"

namespace tidecp::engine {

// One worker's part, or nothing if it would take more than that.
std::optional<Bytes> encode_part(ObjectEncoder& encoder, uint64_t most_bytes);

// The segments are of one checkpoint. Throws kCorrupt, or as the store's files do.
std::vector<Bytes> read_parts(objects::Store& objects, std::span<const SegmentPlace> segments);

}  // namespace tidecp::engine

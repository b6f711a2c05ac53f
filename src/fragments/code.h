#pragma once

// A systematic Reed-Solomon code: fragments 0 to k-1 are the segment itself, and any k of the
// `width` fragments rebuild it. Each fragment also names the segment's size and checksum.

#include <span>
#include <vector>

#include "base/types.h"
#include "fragments/interpolation.h"

namespace tidecp::fragments {

struct Shape {
  uint32_t k = 1;
  uint32_t width = 1;
};

struct Fragment {
  uint32_t index = 0;
  Bytes bytes;
};

// The fragments with the given distinct indices, in that order.
std::vector<Bytes> encode(Shape shape, BytesView segment, std::span<const uint32_t> indices);

// Takes k distinct fragments. Throws kCorrupt unless they give the segment that was encoded.
Bytes decode(Shape shape, std::span<const Fragment> fragments);

// The regions at the given distinct points, from the k that `job` knows. They have no headers.
std::vector<Bytes> evaluate(Shape shape, Interpolation job, std::span<const uint32_t> points);

}  // namespace tidecp::fragments

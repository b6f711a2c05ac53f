#pragma once

// Where an object's bytes lie. It is cut into segments of k equal chunks, and each segment is coded
// into one chunk for each node. A node's fragment is one file, with its chunks in order:
//
//     chunk | checksum (8 bytes) | chunk | checksum ...
//
// So a receipt gives the place of every byte, and nothing needs an index. This is a stored format,
// and its version is that of the ledger's ObjectBook.

#include "fragments/receipt.h"

namespace tidecp::objects {

using fragments::Era;
using fragments::NodeSet;
using fragments::ObjectId;
using fragments::Receipt;

constexpr uint64_t divide_up(uint64_t number, uint64_t by) { return (number + by - 1) / by; }

// Whole 16-bit words, for the code's sake.
inline uint32_t chunk_bytes(const Receipt& receipt) {
  return 2 * divide_up(std::max<uint64_t>(receipt.bytes, 1), 2ULL * receipt.k * receipt.segments);
}

inline uint64_t segment_bytes(const Receipt& receipt) {
  return uint64_t{receipt.k} * chunk_bytes(receipt);
}

// The node that holds a chunk of the object's own bytes, counted from its start. Those go round all
// nodes, so that all share the reads.
inline NodeId holder_of(const Receipt& receipt, uint64_t chunk) {
  return (receipt.id.value % receipt.width + chunk) % receipt.width;
}

// A node's point in a segment's code, where the points below k are the object's own bytes.
inline uint32_t point_of(const Receipt& receipt, uint32_t segment, NodeId node) {
  if (node >= receipt.width) return node;  // It has joined since.
  const NodeId first = holder_of(receipt, uint64_t{segment} * receipt.k);
  return (node + receipt.width - first) % receipt.width;
}

// What a holder needs to know of a receipt.
struct Fragment {
  ObjectId id;
  uint32_t chunk_bytes = 0;
  uint32_t chunks = 0;

  static Fragment of(const Receipt& receipt) {
    return {receipt.id, objects::chunk_bytes(receipt), receipt.segments};
  }
};

// Consecutive segments.
struct Span {
  uint32_t first = 0;
  uint32_t count = 0;

  uint32_t end() const { return first + count; }
};

struct Chunk {
  uint32_t segment = 0;
  Bytes bytes;
};

// The same bytes of every node's chunk of one segment.
struct Slice {
  Fragment fragment;
  uint32_t segment = 0;
  uint32_t offset = 0;
  uint32_t bytes = 0;
};

}  // namespace tidecp::objects

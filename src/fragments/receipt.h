#pragma once

#include <functional>
#include <vector>

#include "fragments/node_set.h"

namespace tidecp::fragments {

// An object is a stripe or one node's checkpoint: a list of segments, each readable alone.
struct ObjectId {
  uint64_t value = 0;  // Random.

  friend auto operator<=>(const ObjectId&, const ObjectId&) = default;
};

// Counts up in the control log. See Store::keep_only.
using Era = uint64_t;

// Says where an object is. Whoever has it can read the object.
struct Receipt {
  ObjectId id;
  Era era = 0;
  uint32_t k = 1;      // Any k holders can rebuild a segment.
  uint32_t width = 1;  // The length of the code. Node i holds fragment i.
  uint32_t segments = 0;
  uint64_t bytes = 0;  // Of all segments, before coding.
  NodeSet holders;     // Each has synced its fragment of every segment.

  uint64_t coded_bytes() const { return bytes * holders.size() / k; }
  bool operator==(const Receipt&) const = default;
};

// Whether the object outlives the loss of any minority of `configuration`.
inline bool is_safe(const Receipt& receipt, const NodeSet& configuration) {
  return receipt.holders.count_in(configuration) >=
         receipt.k + largest_minority(configuration.size());
}

struct Target {
  NodeId node = 0;
  BootId boot = 0;  // A node that has booted again since does not become a holder.
  bool up = true;
};

// Where to write.
struct Targets {
  std::vector<Target> nodes;
  std::vector<NodeSet> configurations;  // One, or two while membership changes.
  Era era = 0;
  // If set, fragments leave in waves. It waits until the next may, and returns its size in bytes.
  std::function<double()> await_wave;
  // Bytes count more than time, so even a stripe waits long for slow nodes before it does without.
  bool is_bulk = false;
};

enum class Patience : uint8_t {
  kQuick,     // For stripes: done as soon as the object is safe.
  kThorough,  // For checkpoints: waits for every responsive target, and may use the disk's
              // headroom.
};

struct SegmentRef {
  const Receipt* receipt = nullptr;
  size_t segment = 0;
};

}  // namespace tidecp::fragments

#pragma once

#include <optional>

#include "env/env.h"

namespace tidecp::net {

// 0 to 7 are replies and the router's own messages. Each folder numbers its own from its base: net
// 8, control 16, log 32, versions 48, node 64.
using MessageKind = uint32_t;

// A link may pass small packets and no full ones. So much fills a packet, even a jumbo frame.
inline constexpr size_t kFullPacketBytes = 9'216;

// For an id inside a message. Throws kCorrupt if no node can have it.
inline NodeId checked_id(NodeId node) {
  if (node >= kMaxNodes) throw Error(Code::kCorrupt, "there is no node {}", node);
  return node;
}

// How a message is treated by its *carrier*, the third node that passes it on.
enum class Manner : uint8_t {
  kRelayed,   // It is passed on at once.
  kSpread,    // Likewise, and the answers are gathered.
  kPooled,    // It waits a while for others with the same receiver, and the answers are gathered.
  kGathered,  // It waits until the other answers to the same sender have come, or a short while.
  kDetoured,  // It is going round a cut link, and so takes no further detour.
  kKnocking,  // Likewise, and only over a connection that is known to work.
};

// The way that a message takes. An answer retraces it.
struct Path {
  Lane lane;
  std::optional<NodeId> carrier;
  Manner manner = Manner::kRelayed;
};

}  // namespace tidecp::net

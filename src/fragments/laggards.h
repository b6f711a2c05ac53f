#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/rpc.h"

namespace tidecp::fragments {

// The peers that lately failed to answer in time. One is given another chance after a while, but
// only if it has been heard from since.
class Laggards {
 public:
  explicit Laggards(const net::Rpc& rpc) : rpc_(rpc) {}

  void add(NodeId node) { since_[node] = rpc_.env().now(); }
  void remove(NodeId node) { since_.erase(node); }

  bool contains(NodeId node) const {
    const auto found = since_.find(node);
    if (found == since_.end()) return false;
    return rpc_.env().now() < found->second + kMemory || rpc_.last_heard(node) <= found->second;
  }

 private:
  static constexpr Duration kMemory = 10s;

  const net::Rpc& rpc_;
  absl::flat_hash_map<NodeId, Time> since_;
};

}  // namespace tidecp::fragments

#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/rpc.h"

namespace tidecp::fragments {

// The peers that lately failed to answer in time. One is given another chance after a while, but
// only if it has been heard from since.
class Laggards {
 public:
  // The nodes for which `is_away` holds count as laggards too.
  explicit Laggards(const net::Rpc& rpc, std::function<bool(NodeId)> is_away = {})
      : rpc_(rpc), is_away_(std::move(is_away)) {}

  void add(NodeId node) { since_[node] = rpc_.env().now(); }
  void remove(NodeId node) { since_.erase(node); }

  bool contains(NodeId node) const {
    if (is_away_ && is_away_(node)) return true;
    const auto found = since_.find(node);
    if (found == since_.end()) return false;
    return rpc_.env().now() < found->second + kMemory || rpc_.last_heard(node) <= found->second;
  }

 private:
  static constexpr Duration kMemory = 10s;

  const net::Rpc& rpc_;
  const std::function<bool(NodeId)> is_away_;
  absl::flat_hash_map<NodeId, Time> since_;
};

}  // namespace tidecp::fragments

#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "base/wire.h"
#include "env/env.h"

namespace tidecp::net {

// Lies between a node's messages and the network, and takes them round cut links by a *helper*, a
// third node that reaches both ends. A helper only copies bytes, and never detours them again. Use
// it under the lock.
class Detours {
 public:
  // A peer, and a lane on which it is needed.
  using Way = std::pair<NodeId, Lane>;

  Detours(Env& env, NodeId self) : env_(env), self_(self), changed_(env.make_signal()) {}

  void send(NodeId to, Lane lane, Bytes message);
  size_t queued_bytes(NodeId to, Lane lane) const;

  // Sees each message that arrives. Returns its true sender and leaves the message as that node
  // sent it, or returns nothing if it was not for the layers above. Throws kCorrupt.
  std::optional<NodeId> receive(NodeId from, Lane lane, Bytes& message);

  // Forgets all ways. A helper that is down loses messages, so they last only for one attempt.
  // With no `patience`, find() does nothing until the next reset.
  void reset(std::optional<Duration> patience = std::nullopt);

  // The attempt is over here. Its helpers serve for one more patience, to carry that news. But this
  // node may not hear of the next attempt until it stops answering through one that is down.
  void wind_down();

  // Knocks on those of these peers that are new since the reset, and tries helpers for those that
  // do not answer. Returns when each has a way, or none has answered for the patience, or on a
  // reset.
  void find(std::span<const Way> ways);

  // The peers that find() gave up on, and that still have no way.
  std::vector<NodeId> missing() const;

 private:
  struct Knock;

  struct Peer {
    Lane lane;  // Of the knocks.
    bool found = false;
    std::optional<NodeId> helper;
    bool used = false;  // From then on, a change of way would reorder messages.
    bool given_up = false;

    bool is_direct() const { return found && !helper; }
  };

  bool is_detoured(const Peer& peer) const { return peer.helper && env_.now() < helped_until_; }
  void knock_by_helpers(std::span<const Way> silent);
  void hear(NodeId from, Lane lane, const Knock& knock);

  Env& env_;
  const NodeId self_;
  const std::unique_ptr<Signal> changed_;
  absl::btree_map<NodeId, Peer> peers_;
  std::optional<Duration> patience_;
  uint64_t resets_ = 0;
  Time helped_until_ = kNever;
  Time connected_at_;  // When a peer last answered directly.
};

}  // namespace tidecp::net

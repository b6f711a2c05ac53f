#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "base/wire.h"
#include "net/path.h"

namespace tidecp::net {

// Finds ways round cut links, each by a *helper*: a third node that reaches both ends. The router
// takes them. Use it under the lock.
class Detours {
 public:
  static constexpr MessageKind kKnock = 3;

  // A peer, and a lane on which it is needed.
  using Way = std::pair<NodeId, Lane>;
  using Send = std::function<void(NodeId to, const Path& path, Bytes message)>;

  Detours(Env& env, Send send) : env_(env), send_(std::move(send)), changed_(env.make_signal()) {}

  // Nothing if the peer is reached directly.
  std::optional<NodeId> helper_for(NodeId to) const;
  std::optional<NodeId> use_helper_for(NodeId to);

  // By peer, the helpers round links that lose packets. They outlast a reset. A change reorders
  // messages, which teams allow for.
  void bypass(absl::btree_map<NodeId, NodeId> helpers) { bypasses_ = std::move(helpers); }

  // Whether a link must pass a full packet to count as a way. That would add to any congestion.
  void knock_with_full_packets(bool is_due) { pads_ = is_due; }

  // A lane on which the peer has answered directly. A helper passes knocks on only over such
  // connections, so that a search adds no dials.
  std::optional<Lane> open_lane(NodeId to) const;

  // Takes a knock or its echo. Throws kCorrupt.
  void hear(NodeId from, const Path& back, BytesView body);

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

  // The way to a peer that find() had found may have failed since. It knocks once more, directly
  // and by a few helpers, and takes whichever answers. It never waits, and limits its own pace.
  void search_again(NodeId to);

  // The peers that find() gave up on, and that still have no way.
  std::vector<NodeId> missing() const;

 private:
  struct Peer {
    Lane lane;  // Of the knocks.
    bool found = false;
    std::optional<NodeId> helper;
    bool logged = false;
    int doubts = 0;               // Searches since its last direct echo, or change of way.
    std::optional<NodeId> offer;  // A helper that has answered meanwhile.
    Time next_search = Time::min();
    bool given_up = false;

    bool is_direct() const { return found && !helper; }
  };

  void knock(NodeId to, Lane lane, std::optional<NodeId> helper);
  void knock_by_helpers(std::span<const Way> silent);

  Env& env_;
  const Send send_;
  const std::unique_ptr<Signal> changed_;
  absl::btree_map<NodeId, Peer> peers_;
  absl::btree_map<NodeId, NodeId> bypasses_;
  std::optional<Duration> patience_;
  bool pads_ = false;
  uint64_t resets_ = 0;
  Time helped_until_ = kNever;
  Time connected_at_;  // When a peer last answered directly.
};

}  // namespace tidecp::net

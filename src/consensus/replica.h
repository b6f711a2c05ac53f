#pragma once

#include <utility>

#include "base/key.h"
#include "consensus/messages.h"
#include "consensus/timing.h"

namespace tidecp::consensus {

// What a node knows in any role. Raft owns it, and lends it to the object for the current role.
struct Replica {
  Timing timing() const { return Timing(log.members().size()); }
  uint64_t random() { return mix(boot + ++draws); }

  void send(NodeId to, Message message) { outbox.push_back({to, std::move(message)}); }

  // The message waits until all that this node now knows is on its disk.
  void send_when_durable(NodeId to, Message message) {
    if (held.size() < 4 * kMaxNodes) held.push_back({to, std::move(message)});
  }

  Electorate electorate() const { return log.electorate(commit); }
  Voice voice() const { return {boot, badge.incarnation, soundness}; }
  bool caught_up() const { return welcomed && soundness == Soundness::kSound; }

  // The entry that `welcome` names must be the one that its leader meant.
  void heed(const Welcome& welcome) {
    if (welcome.index > std::min(commit, log.durable())) return;
    welcomed = true;
    badge.incarnation = welcome.incarnation;
    stranger.reset();
    update_cluster();
  }

  // The badge has the id that is committed, from the first welcome on.
  void update_cluster() {
    const ClusterId committed = log.cluster_at(commit);
    if (committed != 0 && (welcomed || badge.cluster != 0)) badge.cluster = committed;
  }

  // Its log is better than this node's, or else it is not returned.
  std::optional<Stranger> newer_stranger() const {
    return stranger && stranger->last > log.last() ? stranger : std::nullopt;
  }

  // This node's address, unless it is known that the log has it.
  std::string address_to_tell() const {
    const Member* member = find_member(log.members(), self);
    return caught_up() && member != nullptr && member->address == address ? "" : address;
  }

  // A disk that is this far behind is given no more entries.
  bool disk_lags() const { return log.bytes_between(log.durable(), log.last().index) > (64 << 20); }

  const NodeId self;
  const BootId boot;
  Term term;
  Log log;
  Index commit = 0;
  bool has_own_tail = false;  // This node wrote all entries after `commit`, as a leader.

  Badge badge;
  Soundness soundness = Soundness::kDamaged;  // After a welcome it improves with the next write.
  bool welcomed = false;

  // An old disk may name only a few of today's voters, and no count can show that. So a quorum that
  // is not sound waits until then for the others to speak up. Safety by counting never rests on it.
  Time listen_until;

  // The best that this node has heard from since it was last sound. No timer forgets it.
  std::optional<Stranger> stranger;
  Time stranger_calls_until;  // It is taken to be running until then.

  std::string address;  // Empty if it is not known.

  std::optional<Mandate> mandate;  // For this node's campaigns.
  Term abdicated = 0;              // The newest term whose leader is known to have given up.
  Term silent = 0;                 // The last term, if this node has had no pulse from its leader.
  std::optional<Shortfall> shortfall;  // Of the latest canvass that found no quorum to ask.

  Time now;
  uint64_t draws = 0;
  std::vector<Envelope> outbox;
  std::vector<Envelope> held;
};

}  // namespace tidecp::consensus

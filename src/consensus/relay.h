#pragma once

#include <set>

#include "consensus/raft.h"

namespace tidecp::consensus {

// Gives a node's Raft messages to the router. In a wide cluster the leader has one follower in each
// row of a grid spread each Append to that row, and gather its Acks.
//
// This only loses, delays and reorders messages, which Raft allows. A follower that falls silent is
// addressed directly for a while, so no relay can keep it from the leader.
//
// After a power loss every voter is needed, also one with bad links. So if that wait drags on,
// requests go through several other members as well, and so do their answers. In a wide cluster
// only those for the peers that do not answer directly do, and each tries the carrier that last
// worked.
//
// It also keeps histories apart. Each message bears the newest cluster id in its sender's log, and
// a node takes requests only under its own committed id or one that descends from it by a resume.
// So a node that missed a resume can be caught up, but can neither stand nor lead against it.
class Relay {
 public:
  using Receiver = std::function<void(NodeId from, Message message)>;

  explicit Relay(net::Rpc& rpc) : rpc_(rpc) {}

  // Begins to listen.
  void start(Receiver receiver);

  // `committed` is 0 until this node knows its cluster. `lineage` is that of its whole log.
  void set_identity(ClusterId committed, Lineage lineage);

  // The id that the last Append bore.
  ClusterId leaders_cluster() const { return leaders_cluster_; }

  // Sends what a step of `raft` gave.
  void send(Raft& raft, std::vector<Envelope> envelopes);

 private:
  // How a peer's messages have come.
  struct Contact {
    Time asked_round_at = Time::min();     // Its last request by a carrier.
    std::optional<Time> unanswered_since;  // The first request since it last answered directly.
    std::optional<NodeId> carrier;         // Of the last message that had one.
  };

  template <class... Messages>
  void listen(std::type_identity<std::variant<Messages...>>);
  template <class Any>
  void transmit(std::span<const NodeId> to, const net::Path& path, Any message);
  template <class Any>
  bool admit(NodeId from, ClusterId stamp, Any& message);
  template <class Any>
  bool needs_copies(const Raft& raft, NodeId to) const;
  template <class Any>
  void send_copies(const Members& members, NodeId to, const Any& message, size_t count);
  size_t copies_for_each(const Raft& raft, std::span<const Envelope> envelopes);
  bool awaits_quorum(Raft& raft);
  void show_descent(NodeId to);
  std::vector<std::optional<NodeId>> choose_relays(const Leader& leader, const Members& members);

  net::Rpc& rpc_;
  ClusterId committed_ = 0;
  ClusterId stamp_ = 0;
  ClusterId leaders_cluster_ = 0;
  Lineage lineage_;
  std::set<ClusterId> heirs_;  // These are known to descend from `committed_`.
  std::vector<Time> descent_due_ = std::vector<Time>(kMaxNodes);  // By peer.
  Receiver receiver_;
  std::vector<Time> direct_until_ = std::vector<Time>(kMaxNodes);  // On the leader, by follower.

  bool heard_of_unsound_ = false;  // In a copy of a canvass, since the last step.
  Time helps_until_ = Time::min();
  std::optional<Time> waiting_since_;  // For a quorum that makes the voters sound.
  std::vector<Contact> contacts_ = std::vector<Contact>(kMaxNodes);  // By peer.

  // Acks go back the way that this leader's last Append came.
  NodeId appender_ = 0;
  net::Path back_{Ack::kLane};
};

}  // namespace tidecp::consensus

#pragma once

#include "consensus/raft.h"

namespace tidecp::consensus {

// Gives a node's Raft messages to the router. In a wide cluster the leader has one follower in each
// row of a grid spread each Append to that row, and gather its Acks.
//
// This only loses, delays and reorders messages, which Raft allows. A follower that falls silent is
// addressed directly for a while, so no relay can keep it from the leader.
class Relay {
 public:
  using Receiver = std::function<void(NodeId from, Message message)>;

  explicit Relay(net::Rpc& rpc) : rpc_(rpc) {}

  // Begins to listen.
  void start(Receiver receiver);

  // Messages from another cluster are dropped, once this node knows its own.
  void set_badge(Badge own) { badge_ = own; }

  // Sends what a step of `raft` gave.
  void send(Raft& raft, std::vector<Envelope> envelopes);

 private:
  template <class... Messages>
  void listen(std::type_identity<std::variant<Messages...>>);
  template <class Any>
  void transmit(std::span<const NodeId> to, const net::Path& path, Any message);
  std::vector<std::optional<NodeId>> choose_relays(const Leader& leader, const Members& members);

  net::Rpc& rpc_;
  Badge badge_;
  Receiver receiver_;
  std::vector<Time> direct_until_ = std::vector<Time>(kMaxNodes);  // On the leader, by follower.

  // Acks go back the way that this leader's last Append came.
  NodeId appender_ = 0;
  net::Path back_{Ack::kLane};
};

}  // namespace tidecp::consensus

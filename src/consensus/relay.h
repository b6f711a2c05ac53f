#pragma once

#include <absl/container/flat_hash_map.h>

#include "consensus/raft.h"

namespace tidecp::consensus {

// Carries a node's Raft messages. In a large cluster the leader sends each Append to one follower
// in each row of a grid, which passes it on, and returns the row's Acks in one message.
//
// This only loses, delays and reorders messages, which Raft allows. A follower that falls silent is
// addressed directly for a while, so no relay can keep it from the leader.
class Relay {
 public:
  using Receiver = std::function<void(NodeId from, Message message)>;

  explicit Relay(net::Rpc& rpc) : rpc_(rpc) {}

  // Begins to listen. `wake` asks for a call of send().
  void start(Receiver receiver, std::function<void()> wake);

  // Messages from another cluster are dropped, once this node knows its own.
  void set_badge(Badge own) { badge_ = own; }

  // Sends what a step of `raft` gave, and the Acks that are due.
  void send(Raft& raft, std::vector<Envelope> envelopes);
  Time wake_at() const { return gathered_.acks.empty() ? kNever : gathered_until_; }

 private:
  // Every message travels in this.
  template <class Inner>
  struct Stamped {
    static constexpr net::MessageKind kKind = Inner::kKind;
    static constexpr Lane kLane = Inner::kLane;
    Inner inner;
    ClusterId cluster;
  };

  // To a relay, for itself and the others in its row.
  struct Spread {
    static constexpr net::MessageKind kKind = 26;
    static constexpr Lane kLane = Lane::kControl;
    std::vector<NodeId> followers;
    Append append;
  };

  // Between a relay and a follower.
  template <class Inner, net::MessageKind kOwnKind>
  struct Passed {
    static constexpr net::MessageKind kKind = kOwnKind;
    static constexpr Lane kLane = Lane::kControl;
    NodeId leader;
    Inner inner;
  };
  using PassedAppend = Passed<Append, 27>;
  using PassedAck = Passed<Ack, 28>;

  struct Acks {
    static constexpr net::MessageKind kKind = 29;
    static constexpr Lane kLane = Lane::kControl;
    std::vector<std::pair<NodeId, Ack>> acks;
  };

  // How the last Append came, which is how Acks go back.
  struct Route {
    NodeId leader;
    NodeId relay;
  };

  template <class... Messages>
  void listen(std::type_identity<std::variant<Messages...>>);
  template <class Any, class Handler>
  void on(Handler handler);
  template <class Any>
  void transmit(NodeId to, const Any& message);
  absl::flat_hash_map<NodeId, NodeId> choose_relays(const Leader& leader, const Members& members);
  void pass_on(NodeId leader, Spread spread);
  void gather(NodeId follower, const PassedAck& passed);
  void return_acks();

  net::Rpc& rpc_;
  Badge badge_;
  Receiver receiver_;
  std::function<void()> wake_;

  std::vector<Time> direct_until_;  // On the leader, by follower.
  std::optional<Route> route_;

  // On a relay.
  Acks gathered_;
  NodeId gathered_for_ = 0;
  Time gathered_until_;
  size_t row_size_ = 0;
};

}  // namespace tidecp::consensus

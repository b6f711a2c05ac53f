#pragma once

#include <map>

#include "net/detours.h"
#include "net/pieces.h"
#include "net/topology.h"

namespace tidecp::net {

// Which path a request should take while there are relays. kByHub is for small requests that a few
// nodes each send to all. All senders use the same hub for one receiver, so that it can pool them.
// A hub that is down loses those of about sqrt(N) nodes.
enum class Route : uint8_t { kDirect, kByRelay, kByHub };

// Lies between a node's messages and the network, and passes on those of other nodes. It only
// copies bytes, and like the network it may lose them. Messages that take one path keep their
// order. Use it under the node's lock. It outlives the node's tasks.
class Router {
 public:
  // Takes a message from the node that first sent it, with the path for an answer. It must not
  // wait. If it throws, the message is dropped.
  using Receiver = std::function<void(NodeId from, const Path& back, Bytes message)>;

  Router(Env& env, NodeId self, const Topology& topology, Receiver receiver);

  const Topology& topology() const { return topology_; }
  Detours& detours() { return detours_; }

  // From now on, requests to these nodes can take two hops on their grid, so that each needs
  // connections to 2 sqrt(N) peers and not to N. A relay that is down loses them, so name only
  // nodes that the caller cannot do without anyway. Empty turns it off.
  void relay_through(std::vector<NodeId> ascending);

  // Only these nodes are chosen to pass messages on, or any if it is empty. The others may be out
  // of work for their bad links.
  void trust(std::vector<NodeId> ascending) { trusted_ = std::move(ascending); }
  bool may_carry(NodeId node) const;

  // Whether there are relays, and none leads to `peer`.
  bool is_off_grid(NodeId peer) const;

  Path path_to(NodeId peer, Lane lane, Route route) const;

  void send(NodeId to, const Path& path, Bytes message);

  // Sends one copy to the path's carrier, which makes the others.
  void send(std::span<const NodeId> to, const Path& path, BytesView message);

  // What `sends` gives to one carrier leaves as one message. It must not wait.
  void together(absl::FunctionRef<void()> sends);

  // Bytes that have not left yet, on the link that leads to `to`.
  size_t queued_bytes(NodeId to, Lane lane) const;

  // When the last message from `peer` arrived, or the zero time if none has. Gathered answers do
  // not count, since they say nothing of the link.
  Time last_heard(NodeId peer) const { return peer < heard_.size() ? heard_[peer] : Time(); }

  // `handler` hears that what was sent to that neighbour may be lost with its connection.
  void on_broken_connection(std::function<void(NodeId to, Lane)> handler) {
    on_broken_connection_ = std::move(handler);
  }

  // Counts and logs that messages to or from `peer` were dropped here.
  void note_drop(NodeId peer, std::string_view cause);

 private:
  struct Item;
  using Link = Pieces::Link;

  // The items that wait for one link.
  struct Load {
    wire::Writer freight;
    size_t answers = 0;
    Time due = kNever;
  };

  void receive(NodeId from, const Path& back, Bytes message);
  void unload(NodeId neighbour, const Path& back, BytesView freight);
  void pass_on(NodeId to, Lane lane, const Item& item);
  void hold(Link link, const Item& item, Duration longest);
  void release_due();
  void release_in_time();
  void transmit(NodeId to, Lane lane, Bytes message);
  void transmit_whole(Link link, Bytes message);
  size_t queued_in_network(Link link) const;

  Env& env_;
  const NodeId self_;
  const Topology topology_;
  const Receiver receiver_;
  std::function<void(NodeId, Lane)> on_broken_connection_ = [](NodeId, Lane) {};
  uint64_t drops_ = 0;
  Time drop_logged_at_ = Time::min();
  Detours detours_;
  Pieces pieces_;
  std::vector<NodeId> trusted_;
  std::vector<NodeId> relays_;
  Lattice grid_{0};
  std::vector<Time> heard_ = std::vector<Time>(kMaxNodes);

  std::map<Link, Load> loads_;
  std::map<Link, size_t> expected_answers_;  // To what that node last gave this one to pass on.
  std::map<Link, std::optional<NodeId>> last_pooled_;  // The sender of the last such request.
  int open_batches_ = 0;
  std::optional<Time> timer_due_;  // Set while a task waits to release loads.
  const std::unique_ptr<Signal> timer_moved_;
};

}  // namespace tidecp::net

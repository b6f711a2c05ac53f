#pragma once

// The simulated network between all machines, and its faults.

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bitset>
#include <map>

#include "env/sim/scheduler.h"

namespace tidecp::sim {

class Fabric;

// One machine's Network. Addresses mean nothing here: every node can be reached by its id.
class Port final : public Network {
 public:
  Port(Fabric& fabric, NodeId self) : fabric_(fabric), self_(self) {}

  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  void set_drop_handler(DropHandler handler) override { drop_handler_ = std::move(handler); }
  void set_address(NodeId /*peer*/, const std::string& /*address*/) override {}
  void send(NodeId to, Lane lane, Bytes message) override;
  bool has_refused(NodeId peer, Duration within) const override;
  bool is_deaf(NodeId peer, Duration within) const override;
  void exchange_pulses(const std::vector<NodeId>& ascending) override;
  Duration pulse_gap(NodeId peer) override;
  size_t queued_bytes(NodeId to, Lane lane) const override;
  Transmissions take_transmissions(NodeId to) override;
  uint64_t sent_bytes(Lane lane) const override { return sent_[size_t(lane)]; }
  uint64_t received_bytes(Lane lane) const override { return received_[size_t(lane)]; }

 private:
  friend class Fabric;

  // For each lane, when the machine's link will have carried all that it was given.
  using Queues = std::array<Time, kLanes>;

  // Pulses are no packets here. Each look at one asks whether it could have come just then.
  struct Pulse {
    std::optional<Time> looked_at;  // Unset until the first has come.
    Duration gap{};
  };

  bool gets_pulse_from(NodeId peer) const;

  Fabric& fabric_;
  const NodeId self_;
  Receiver receiver_;
  DropHandler drop_handler_;
  std::array<uint64_t, kLanes> sent_{};
  std::array<uint64_t, kLanes> received_{};
  Queues outgoing_{};
  Queues incoming_{};
  std::bitset<kMaxNodes> cut_to_;
  std::map<NodeId, Pulse> pulses_;
  absl::flat_hash_map<NodeId, Time> refused_at_;
  std::deque<size_t> held_;  // Packets that arrived during a pause.
  bool paused_ = false;
  bool is_stopped_ = false;  // It sends no pulses either.
  uint64_t resets_ = 0;
  Time reset_at_;
};

class Fabric {
 public:
  // May be changed at any time.
  struct Conditions {
    Duration latency = 300us;       // Typical, one way.
    double bytes_per_second = 1e9;  // For each lane of each sender.
    double break_chance = 0;        // That a message breaks its connection, and is lost.
    Duration redial = 20ms;         // How long a broken connection typically goes on losing.
    bool refusals = false;          // A stopped node's machine says so, and is not just silent.

    // A machine then has that rate in each direction, for all its lanes and peers together.
    bool shares_links = false;
    size_t most_queued_bytes = size_t{256} << 20;  // Beyond these, a connection drops messages.
  };

  // Sees each message as it is sent, and returns false to lose it.
  using Filter = std::function<bool(NodeId from, NodeId to, Lane lane, BytesView message)>;

  explicit Fabric(Scheduler& scheduler) : scheduler_(scheduler) {}

  Conditions& conditions() { return conditions_; }
  void set_filter(Filter filter) { filter_ = std::move(filter); }

  // Cuts add up until heal(). This one loses what `from` sends to `to`, and not the reverse.
  void cut(NodeId from, NodeId to);

  // Cuts `side` off from all other nodes that have ever started.
  enum class Direction : uint8_t { kBoth, kOutgoing, kIncoming };
  void partition(const std::vector<NodeId>& side, Direction direction = Direction::kBoth);

  // Loses this share of the packets between two nodes, either way. As with TCP, that delays
  // messages, and loses them only once a connection has timed out. After heal(), the next resend or
  // dial that is due gets through.
  void lose_packets(NodeId one, NodeId other, double chance);

  // Each message between two nodes has this chance to break its connection, until heal().
  void break_connections(NodeId one, NodeId other, double chance);

  // A larger message between two nodes jams its connection until that is given up, as where a
  // tunnel drops full packets. It lasts until heal().
  void limit_packets(NodeId one, NodeId other, size_t bytes);

  // All that is sent to that node, on one lane or on any, arrives this much later.
  void delay(NodeId to, Duration extra, std::optional<Lane> lane = std::nullopt) {
    delays_[to] = {extra, lane};
  }

  void heal();

  uint64_t sent_messages() const { return sent_messages_; }

  // The rest is for Machine.
  Port& port(NodeId node);
  void pause(NodeId node) { port(node).paused_ = port(node).is_stopped_ = true; }
  void keep_pulsing(NodeId node) { port(node).is_stopped_ = false; }
  void resume(NodeId node);
  void reset(NodeId node);

 private:
  friend class Port;

  struct Link {
    Time last_arrival;
    Time broken_until;
    Time stalled_until;
    std::vector<size_t> waiting;  // Packets that leave when the stall ends.
    Time jammed_until;
    uint64_t recoveries = 0;  // Each voids the losses that were drawn ahead of time.
    size_t queued_bytes = 0;
    Transmissions transmissions;
    Time acknowledged_at;      // For the last message. It may lie ahead, and then
    Time owed_since;           // the first of those that wait left at this time,
    Time acknowledged_before;  // and the one before that was acknowledged at this.
  };

  struct Packet {
    NodeId from;
    NodeId to;
    Lane lane;
    Time departure;
    Time arrival;  // If nothing holds it up.
    Duration flight;
    uint64_t sender_resets;
    uint64_t receiver_resets;
    Bytes message;
  };

  static uint64_t link_key(NodeId from, NodeId to, Lane lane) {
    return (uint64_t{from} << 34) | (uint64_t{to} << 2) | uint64_t(lane);
  }

  void send(Port& sender, NodeId to, Lane lane, Bytes message);
  bool loses(const Port& sender, NodeId to, Lane lane, size_t bytes, Link& link);
  Time carry(Port::Queues& queues, Lane lane, size_t bytes) const;
  void report_drop(Time when, NodeId from, NodeId to, Lane lane, Drop cause);
  void expect_acknowledgement(const Port& sender, NodeId to, Link& link);
  void transmit(const Port& sender, NodeId to, Lane lane, double loss);
  void break_at(Time when, NodeId from, NodeId to, Lane lane, double loss);
  void retry_at(Time when, NodeId from, NodeId to, Lane lane);
  void launch_waiting(Link& link);
  void arrive(size_t slot);
  void deliver(size_t slot);

  Scheduler& scheduler_;
  Conditions conditions_;
  Filter filter_;
  std::deque<Port> ports_;
  absl::flat_hash_map<uint64_t, Link> links_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, double> packet_loss_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, double> break_chances_;
  absl::flat_hash_map<std::pair<NodeId, NodeId>, size_t> packet_limits_;
  absl::flat_hash_map<NodeId, std::pair<Duration, std::optional<Lane>>> delays_;
  std::vector<Packet> packets_;
  std::vector<size_t> free_packets_;
  uint64_t sent_messages_ = 0;
};

}  // namespace tidecp::sim

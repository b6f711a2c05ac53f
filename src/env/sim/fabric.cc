#include "env/sim/fabric.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"

namespace tidecp::sim {
namespace {

// As on Linux, with the settings in os/link.cc.
constexpr Duration kFirstResend = 200ms;
constexpr Duration kFailedDial = 1s;
constexpr int kMostFailedDials = 8;

}  // namespace

void Port::send(NodeId to, Lane lane, Bytes message) {
  check(message.size() <= kMaxMessageBytes, "a message is within the limit");
  sent_[size_t(lane)] += message.size();
  fabric_.send(*this, to, lane, std::move(message));
}

bool Port::has_refused(NodeId peer, Duration within) const {
  const auto found = refused_at_.find(peer);
  return found != refused_at_.end() && found->second > fabric_.scheduler_.now() - within;
}

// The first resend is a probe, and only the second counts as a timeout.
bool Port::is_deaf(NodeId peer, Duration within) const {
  const Time now = fabric_.scheduler_.now();
  bool has_timed_out = false;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const auto found = fabric_.links_.find(Fabric::link_key(self_, peer, Lane(lane)));
    if (found == fabric_.links_.end()) continue;
    const Fabric::Link& link = found->second;
    const bool is_owed = link.acknowledged_at > now;
    if ((is_owed ? link.acknowledged_before : link.acknowledged_at) > now - within) return false;
    has_timed_out |= is_owed && now > link.owed_since + 2 * kFirstResend;
  }
  return has_timed_out;
}

void Port::exchange_pulses(const std::vector<NodeId>& ascending) {
  std::erase_if(pulses_,
                [&](const auto& it) { return !std::ranges::binary_search(ascending, it.first); });
  for (const NodeId peer : ascending) pulses_.try_emplace(peer);
}

bool Port::gets_pulse_from(NodeId peer) const {
  const Port& sender = fabric_.port(peer);
  if (sender.is_stopped_ || sender.cut_to_[self_] || !sender.pulses_.contains(self_)) return false;
  const auto loss = fabric_.packet_loss_.find({peer, self_});
  return loss == fabric_.packet_loss_.end() || !fabric_.scheduler_.random().chance(loss->second);
}

Duration Port::pulse_gap(NodeId peer) {
  const Time now = fabric_.scheduler_.now();
  Pulse& pulse = pulses_.at(peer);
  if (gets_pulse_from(peer)) {
    pulse = {now};
  } else if (pulse.looked_at) {
    pulse = {now, pulse.gap + std::min(now - *pulse.looked_at, kPulsePeriod)};
  }
  return pulse.gap;
}

size_t Port::queued_bytes(NodeId to, Lane lane) const {
  const auto link = fabric_.links_.find(Fabric::link_key(self_, to, lane));
  return link == fabric_.links_.end() ? 0 : link->second.queued_bytes;
}

Transmissions Port::take_transmissions(NodeId to) {
  Transmissions total;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const auto link = fabric_.links_.find(Fabric::link_key(self_, to, Lane(lane)));
    if (link == fabric_.links_.end()) continue;
    const Transmissions taken = std::exchange(link->second.transmissions, {});
    total.sent += taken.sent;
    total.resent += taken.resent;
    total.breaks += taken.breaks;
    total.jammed |= fabric_.scheduler_.now() < link->second.jammed_until;
  }
  return total;
}

Port& Fabric::port(NodeId node) {
  check(node < kMaxNodes, "a node's id is within the limit");
  while (ports_.size() <= node) ports_.emplace_back(*this, ports_.size());
  return ports_[node];
}

void Fabric::cut(NodeId from, NodeId to) {
  if (from != to) port(from).cut_to_.set(to);
}

void Fabric::partition(const std::vector<NodeId>& side, Direction direction) {
  std::bitset<kMaxNodes> inside;
  for (const NodeId node : side) inside.set(port(node).self_);
  for (Port& port : ports_) {
    if (inside[port.self_] && direction != Direction::kIncoming) port.cut_to_ |= ~inside;
    if (!inside[port.self_] && direction != Direction::kOutgoing) port.cut_to_ |= inside;
  }
}

void Fabric::lose_packets(NodeId one, NodeId other, double chance) {
  packet_loss_[{one, other}] = packet_loss_[{other, one}] = chance;
}

void Fabric::break_connections(NodeId one, NodeId other, double chance) {
  break_chances_[{one, other}] = break_chances_[{other, one}] = chance;
}

void Fabric::limit_packets(NodeId one, NodeId other, size_t bytes) {
  packet_limits_[{one, other}] = packet_limits_[{other, one}] = bytes;
}

void Fabric::heal() {
  break_chances_.clear();
  packet_limits_.clear();
  packet_loss_.clear();
  delays_.clear();
  for (Port& port : ports_) port.cut_to_.reset();
}

// The delay lets the node's tasks wake either before or after it reads what has piled up.
void Fabric::resume(NodeId node) {
  Port& port = this->port(node);
  port.paused_ = port.is_stopped_ = false;
  scheduler_.at(scheduler_.now() + scheduler_.random().between(0us, 100us), [this, &port] {
    while (!port.paused_ && !port.held_.empty()) {
      const size_t slot = port.held_.front();
      port.held_.pop_front();
      deliver(slot);
    }
  });
}

void Fabric::reset(NodeId node) {
  Port& port = this->port(node);
  port.receiver_ = nullptr;
  port.drop_handler_ = nullptr;
  port.pulses_.clear();
  port.refused_at_.clear();
  port.sent_ = port.received_ = {};
  port.reset_at_ = scheduler_.now();
  ++port.resets_;
  resume(node);
}

void Fabric::send(Port& sender, NodeId to, Lane lane, Bytes message) {
  ++sent_messages_;
  scheduler_.note(checksum(message, to));
  if (filter_ && !filter_(sender.self_, to, lane, message)) return;
  Link& link = links_[link_key(sender.self_, to, lane)];
  if (to >= kMaxNodes) return;
  if (to != sender.self_ && link.queued_bytes > conditions_.most_queued_bytes)
    return report_drop(scheduler_.now(), sender.self_, to, lane, Drop::kQueueFull);
  const bool is_lost = loses(sender, to, lane, message.size(), link);
  expect_acknowledgement(sender, to, link);
  if (is_lost) return;

  Time busy_until = carry(sender.outgoing_, lane, message.size());
  if (conditions_.shares_links && to != sender.self_)
    busy_until = std::max(busy_until, carry(port(to).incoming_, lane, message.size()));
  Duration flight = scheduler_.random().around(to == sender.self_ ? 20us : conditions_.latency);
  if (const auto delay = delays_.find(to); delay != delays_.end() && to != sender.self_) {
    const auto [extra, slow_lane] = delay->second;
    if (slow_lane.value_or(lane) == lane) flight += extra;
  }
  link.queued_bytes += message.size();

  if (free_packets_.empty()) {
    free_packets_.push_back(packets_.size());
    packets_.emplace_back();
  }
  const size_t slot = free_packets_.back();
  free_packets_.pop_back();
  packets_[slot] = {.from = sender.self_,
                    .to = to,
                    .lane = lane,
                    .departure = busy_until + flight / 4,
                    .arrival = busy_until + flight,
                    .flight = flight,
                    .sender_resets = sender.resets_,
                    .receiver_resets = port(to).resets_,
                    .message = std::move(message)};
  link.waiting.push_back(slot);
  launch_waiting(link);
}

// Returns when the last byte has passed. Busy lanes get equal parts of a shared link.
Time Fabric::carry(Port::Queues& queues, Lane lane, size_t bytes) const {
  const Time now = scheduler_.now();
  Time& until = queues[size_t(lane)];
  const auto is_rival = [&](const Time& other) { return &other != &until && other > now; };
  const auto lanes = 1 + (conditions_.shares_links ? std::ranges::count_if(queues, is_rival) : 0);
  return until = std::max(until, now) + from_seconds(lanes * bytes / conditions_.bytes_per_second);
}

// A paused node hears of it once it runs again.
void Fabric::report_drop(Time when, NodeId from, NodeId to, Lane lane, Drop cause) {
  Port& sender = ports_[from];
  scheduler_.at(when, [=, this, &sender, resets = sender.resets_] {
    if (sender.resets_ != resets || !sender.drop_handler_) return;
    if (sender.paused_) return report_drop(scheduler_.now() + kFirstResend, from, to, lane, cause);
    if (cause == Drop::kConnectionBroke && port(to).receiver_)
      ++links_.at(link_key(from, to, lane)).transmissions.breaks;
    sender.drop_handler_(to, lane, cause);
  });
}

void Fabric::launch_waiting(Link& link) {
  const Time now = scheduler_.now();
  if (now < link.stalled_until) return;
  for (const size_t slot : link.waiting) {
    const Packet& packet = packets_[slot];
    link.last_arrival = std::max({link.last_arrival, packet.arrival, now + packet.flight});
    scheduler_.at(link.last_arrival, [this, slot] { arrive(slot); });
  }
  link.waiting.clear();
}

bool Fabric::loses(const Port& sender, NodeId to, Lane lane, size_t bytes, Link& link) {
  if (to == sender.self_) return false;
  Random& random = scheduler_.random();
  const Time now = scheduler_.now();
  const auto own_chance = break_chances_.find({sender.self_, to});
  const double chance =
      own_chance == break_chances_.end() ? conditions_.break_chance : own_chance->second;
  const auto limit = packet_limits_.find({sender.self_, to});
  if (now >= link.broken_until && !sender.cut_to_[to]) {
    if (limit != packet_limits_.end() && bytes > limit->second) {
      link.broken_until = link.jammed_until = now + kUnacknowledgedLimit;
    } else if (chance > 0 && random.chance(chance)) {
      link.broken_until = now + random.around(conditions_.redial) + 1ns;
    }
    if (now < link.broken_until)
      report_drop(link.broken_until, sender.self_, to, lane, Drop::kConnectionBroke);
  }
  ++link.transmissions.sent;
  if (sender.cut_to_[to] || now < link.jammed_until) {
    ++link.transmissions.resent;
    return true;
  }
  if (const auto loss = packet_loss_.find({sender.self_, to}); loss != packet_loss_.end()) {
    transmit(sender, to, lane, loss->second);
  }
  return scheduler_.now() < link.broken_until;
}

void Fabric::expect_acknowledgement(const Port& sender, NodeId to, Link& link) {
  const Time now = scheduler_.now();
  if (link.acknowledged_at <= now) {
    link.acknowledged_before = link.acknowledged_at;
    link.owed_since = now;
  }
  const Port* receiver = to < ports_.size() ? &ports_[to] : nullptr;
  const bool answers = receiver != nullptr && (receiver->receiver_ || conditions_.refusals) &&
                       !sender.cut_to_[to] && !receiver->cut_to_[sender.self_];
  link.acknowledged_at = answers ? std::max({now, link.stalled_until, link.broken_until}) : kNever;
}

// A message leaves with any that is being resent. It is resent if it or its acknowledgement is
// lost.
void Fabric::transmit(const Port& sender, NodeId to, Lane lane, double loss) {
  Link& link = links_.at(link_key(sender.self_, to, lane));
  const Time now = scheduler_.now();
  if (now < std::max(link.stalled_until, link.broken_until)) return;
  const auto lost = [&] { return scheduler_.random().chance(loss); };
  bool arrived = false;
  Duration waited{};
  for (; waited < kUnacknowledgedLimit; waited += waited + kFirstResend) {
    if (waited > 0s) retry_at(now + waited, sender.self_, to, lane);
    if (!lost()) {
      if (!std::exchange(arrived, true)) link.stalled_until = now + waited;
      if (!lost()) break;
    }
    ++link.transmissions.resent;
  }
  if (waited >= kUnacknowledgedLimit)
    break_at(now + kUnacknowledgedLimit, sender.self_, to, lane, loss);
}

void Fabric::break_at(Time when, NodeId from, NodeId to, Lane lane, double loss) {
  const double round_trip = (1 - loss) * (1 - loss);
  for (int dial = 0; dial < kMostFailedDials && !scheduler_.random().chance(round_trip); ++dial) {
    retry_at(when, from, to, lane);
    when += kFailedDial;
  }
  links_.at(link_key(from, to, lane)).broken_until = when;
  report_drop(when, from, to, lane, Drop::kConnectionBroke);
}

// The fate of a resend or a dial is drawn ahead of time, but stands only if the loss lasts until it
// is due.
void Fabric::retry_at(Time when, NodeId from, NodeId to, Lane lane) {
  const uint64_t key = link_key(from, to, lane);
  scheduler_.at(when, [=, this, recoveries = links_.at(key).recoveries] {
    Link& link = links_.at(key);
    if (link.recoveries != recoveries) return;
    if (!packet_loss_.contains({from, to})) {
      ++link.recoveries;
      link.stalled_until = link.broken_until = {};
    }
    launch_waiting(link);
  });
}

void Fabric::arrive(size_t slot) {
  Port& receiver = ports_[packets_[slot].to];
  if (receiver.paused_ || !receiver.held_.empty()) {
    receiver.held_.push_back(slot);
  } else {
    deliver(slot);
  }
}

void Fabric::deliver(size_t slot) {
  Packet packet = std::move(packets_[slot]);
  free_packets_.push_back(slot);
  Link& link = links_[link_key(packet.from, packet.to, packet.lane)];
  link.queued_bytes -= packet.message.size();

  Port& sender = ports_[packet.from];
  Port& receiver = ports_[packet.to];
  const bool never_left =
      sender.resets_ != packet.sender_resets && sender.reset_at_ < packet.departure;
  if (never_left || sender.cut_to_[packet.to]) return;
  if (conditions_.refusals && !receiver.receiver_ && !receiver.cut_to_[packet.from]) {
    sender.refused_at_[packet.to] = scheduler_.now();
  }
  if (receiver.resets_ != packet.receiver_resets || !receiver.receiver_) return;
  receiver.received_[size_t(packet.lane)] += packet.message.size();
  try {
    receiver.receiver_(packet.from, packet.lane, std::move(packet.message));
  } catch (const Stopped&) {
    return;  // The handler called die().
  }
}

}  // namespace tidecp::sim

#include "net/detours.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/rpc.h"

namespace tidecp::net {
namespace {

constexpr MessageKind kToHelper = 4;    // Then its receiver, and a message.
constexpr MessageKind kFromHelper = 5;  // Then its sender, and the message.

constexpr int kKnocksInAPatience = 8;

}  // namespace

// The echo retraces its way, which is thus known to work in both directions.
struct Detours::Knock {
  static constexpr MessageKind kKind = 12;
  NodeId sender;
  NodeId receiver;
  uint64_t resets;  // Of the node that knocks.
  bool is_echo = false;
};

void Detours::send(NodeId to, Lane lane, Bytes message) {
  const auto peer = peers_.find(to);
  if (peer != peers_.end() && is_detoured(peer->second)) {
    const NodeId helper = *peer->second.helper;
    if (!std::exchange(peer->second.used, true)) {
      spdlog::info("reaching node {} by way of node {}", to, helper);
    }
    message.insert(0, wire::encode(std::pair(kToHelper, to)));
    to = helper;
  }
  env_.network().send(to, lane, std::move(message));
}

size_t Detours::queued_bytes(NodeId to, Lane lane) const {
  const auto peer = peers_.find(to);
  if (peer != peers_.end() && is_detoured(peer->second)) to = *peer->second.helper;
  return env_.network().queued_bytes(to, lane);
}

std::optional<NodeId> Detours::receive(NodeId from, Lane lane, Bytes& message) {
  wire::Reader reader(message);
  auto kind = reader.get<MessageKind>();
  if (kind == kToHelper) {
    const NodeId to = checked_id(reader.get<NodeId>());
    env_.network().send(to, lane, wire::encode(std::pair(kFromHelper, from)).append(reader.rest()));
    return std::nullopt;
  }
  if (kind == kFromHelper) {
    from = checked_id(reader.get<NodeId>());
    message.erase(0, message.size() - reader.rest().size());
    reader = wire::Reader(message);
    kind = reader.get<MessageKind>();
  }
  if (kind != Knock::kKind) return from;
  hear(from, lane, wire::decode<Knock>(reader.rest()));
  return std::nullopt;
}

// A helper passes knocks on only over connections that it has, so a search adds no dials.
void Detours::hear(NodeId from, Lane lane, const Knock& knock) {
  if (knock.receiver != self_) {
    const auto next = peers_.find(knock.receiver);
    if (next == peers_.end() || !next->second.is_direct()) return;
    return env_.network().send(knock.receiver, next->second.lane, pack(knock));
  }
  if (!knock.is_echo) {
    return env_.network().send(from, lane, pack(Knock{self_, knock.sender, knock.resets, true}));
  }
  const auto known = peers_.find(knock.sender);
  if (knock.resets != resets_ || known == peers_.end()) return;
  Peer& peer = known->second;
  const bool direct = from == knock.sender;
  if (peer.found && (peer.is_direct() || peer.used || !direct)) return;
  peer.found = true;
  peer.helper = direct ? std::nullopt : std::optional(from);
  if (direct) connected_at_ = env_.now();
  changed_->notify();
}

void Detours::knock_by_helpers(std::span<const Way> silent) {
  for (const auto& [helper, peer] : peers_) {
    if (!peer.is_direct()) continue;
    for (const Way& way : silent) {
      env_.network().send(helper, peer.lane, pack(Knock{self_, way.first, resets_}));
    }
  }
}

void Detours::find(std::span<const Way> ways) {
  if (!patience_) return;
  const uint64_t resets = resets_;
  const Time began = env_.now();
  std::vector<Way> silent(ways.begin(), ways.end());
  const auto over = [&] {
    if (resets_ != resets) return true;
    std::erase_if(silent, [this](const Way& way) {
      const Peer& peer = peers_.try_emplace(way.first, Peer{way.second}).first->second;
      return peer.found || peer.given_up;
    });
    return silent.empty();
  };
  while (!over()) {
    // When a large cluster dials all at once, that may take a minute. So the longer the others took
    // to answer, the longer the silent are waited for.
    const Duration took = std::max(connected_at_, began) - began;
    const Duration overdue = env_.now() - began - 2 * took;
    if (overdue >= *patience_) {
      for (const Way& way : silent) peers_.at(way.first).given_up = true;
      return;
    }
    for (const auto& [to, lane] : silent) {
      env_.network().send(to, lane, pack(Knock{self_, to, resets_}));
    }
    if (overdue >= *patience_ / 5) knock_by_helpers(silent);
    changed_->wait_until(env_.now() + *patience_ / kKnocksInAPatience, over);
  }
}

std::vector<NodeId> Detours::missing() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.given_up && !peer.found) nodes.push_back(node);
  }
  return nodes;
}

void Detours::wind_down() { helped_until_ = env_.now() + patience_.value_or(0s); }

void Detours::reset(std::optional<Duration> patience) {
  peers_.clear();
  patience_ = patience;
  helped_until_ = kNever;
  ++resets_;
  changed_->notify();
}

}  // namespace tidecp::net

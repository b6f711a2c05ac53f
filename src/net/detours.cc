#include "net/detours.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/rpc.h"

namespace tidecp::net {
namespace {

constexpr MessageKind kToHelper = 4;    // Then its receiver, and a message.
constexpr MessageKind kFromHelper = 5;  // Then its sender, and the message.

// A search has this many rounds. The first two only wait, since new connections may be slow.
constexpr int kRounds = 8;
constexpr int kDirectRounds = 2;
constexpr int kHelpedRounds = 3;  // After these, a peer is missing.

// Each knock by a helper may cost that node a connection, so a round has few.
constexpr size_t kHelpersTried = 4;
constexpr size_t kMostHelpedKnocks = 64;

}  // namespace

// The echo retraces its way, which is thus known to work in both directions.
struct Detours::Knock {
  static constexpr MessageKind kKind = 12;
  uint64_t resets;  // Of the node that knocks.
  std::optional<NodeId> helper;
  bool is_echo;
};

std::optional<NodeId> Detours::helper_of(NodeId peer) const {
  const auto known = peers_.find(peer);
  return known == peers_.end() ? std::nullopt : known->second.helper;
}

void Detours::send(NodeId to, Lane lane, Bytes message) {
  send_by(helper_of(to), to, lane, std::move(message));
}

void Detours::send_by(std::optional<NodeId> helper, NodeId to, Lane lane, Bytes message) {
  if (helper) message.insert(0, wire::encode(std::pair(kToHelper, to)));
  env_.network().send(helper.value_or(to), lane, std::move(message));
}

size_t Detours::queued_bytes(NodeId to, Lane lane) const {
  return env_.network().queued_bytes(helper_of(to).value_or(to), lane);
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

void Detours::hear(NodeId from, Lane lane, const Knock& knock) {
  if (knock.helper) checked_id(*knock.helper);
  if (!knock.is_echo) {
    return send_by(knock.helper, from, lane, pack(Knock{knock.resets, knock.helper, true}));
  }
  const auto peer = peers_.find(from);
  if (knock.resets != resets_ || peer == peers_.end() || peer->second.found) return;
  peer->second = {.found = true, .helper = knock.helper};
  if (knock.helper) spdlog::info("reaching node {} by way of node {}", from, *knock.helper);
  changed_->notify();
}

void Detours::knock(Way way, std::optional<NodeId> helper) {
  send_by(helper, way.first, way.second, pack(Knock{resets_, helper, false}));
}

void Detours::knock_by_helpers(std::span<const Way> silent) {
  std::vector<NodeId> helpers;
  for (const auto& [node, peer] : peers_) {
    if (peer.found && !peer.helper) helpers.push_back(node);
  }
  // If most are silent, the fault is here, or the cluster is overloaded.
  if (helpers.size() < silent.size()) return;
  for (const Way& way : silent) ++peers_[way.first].helped_rounds;
  for (size_t i = 0; i < std::min(kHelpersTried * silent.size(), kMostHelpedKnocks); ++i) {
    knock(silent[i % silent.size()], helpers[env_.random() % helpers.size()]);
  }
}

void Detours::find(std::span<const Way> ways) {
  if (!patience_) return;
  const uint64_t resets = resets_;
  std::vector<Way> silent(ways.begin(), ways.end());
  const auto over = [&] {
    if (resets_ != resets) return true;
    std::erase_if(silent, [this](const Way& way) {
      const Peer& peer = peers_[way.first];
      return peer.found || peer.given_up;
    });
    return silent.empty();
  };
  for (int round = 0; !over(); ++round) {
    if (round == kRounds) {
      for (const Way& way : silent) peers_[way.first].given_up = true;
      return;
    }
    for (const Way& way : silent) knock(way, std::nullopt);
    if (round >= kDirectRounds) knock_by_helpers(silent);
    changed_->wait_until(env_.now() + *patience_ / kRounds, over);
  }
}

std::vector<NodeId> Detours::missing() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.helped_rounds > kHelpedRounds) nodes.push_back(node);
  }
  return nodes;
}

void Detours::reset(std::optional<Duration> patience) {
  peers_.clear();
  patience_ = patience;
  ++resets_;
  changed_->notify();
}

}  // namespace tidecp::net

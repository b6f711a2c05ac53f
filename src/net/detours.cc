#include "net/detours.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidecp::net {
namespace {

constexpr int kKnocksInAPatience = 8;
constexpr size_t kHelpersForDoubt = 8;

// A dial that fails drops its knock, and the whole team waits for the last link. So the last few
// peers get a knock this often.
constexpr size_t kFewPeers = 16;
constexpr Duration kKnockGapForFew = 300ms;

// The echo retraces its way, which is thus known to work in both directions.
struct Knock {
  uint64_t resets;  // Of the node that knocks.
  bool is_echo = false;
  wire::Added<Bytes> padding;  // If it goes directly. A helper uses only links that have passed it.

  Bytes message() const { return wire::encode(std::pair(Detours::kKnock, *this)); }
};

}  // namespace

std::optional<NodeId> Detours::helper_for(NodeId to) const {
  if (const auto bypass = bypasses_.find(to); bypass != bypasses_.end()) return bypass->second;
  const auto peer = peers_.find(to);
  if (peer == peers_.end() || !peer->second.helper || env_.now() >= helped_until_) return {};
  return peer->second.helper;
}

std::optional<NodeId> Detours::use_helper_for(NodeId to) {
  const std::optional<NodeId> helper = helper_for(to);
  if (helper && !bypasses_.contains(to) && !std::exchange(peers_.at(to).logged, true)) {
    spdlog::info("reaching node {} by way of node {}", to, *helper);
  }
  return helper;
}

std::optional<Lane> Detours::open_lane(NodeId to) const {
  const auto peer = peers_.find(to);
  if (peer == peers_.end() || !peer->second.is_direct()) return std::nullopt;
  return peer->second.lane;
}

void Detours::hear(NodeId from, const Path& back, BytesView body) {
  const auto knock = wire::decode_message<Knock>(body);
  if (!knock.is_echo) {
    return send_(from, {back.lane, back.carrier, Manner::kKnocking},
                 Knock{knock.resets, true, knock.padding}.message());
  }
  const auto known = peers_.find(from);
  if (knock.resets != resets_ || known == peers_.end()) return;
  Peer& peer = known->second;
  const bool direct = !back.carrier;
  if (peer.found && !direct) {
    if (peer.doubts > 1) peer.offer = back.carrier;
    return;
  }
  if (direct && !peer.is_direct() && peer.doubts == 0) connected_at_ = env_.now();
  if (std::exchange(peer.helper, back.carrier) != back.carrier) peer.logged = false;
  peer.found = true;
  peer.doubts = 0;
  peer.offer.reset();
  changed_->notify();
}

void Detours::knock(NodeId to, Lane lane, std::optional<NodeId> helper) {
  send_(to, {lane, helper, Manner::kKnocking},
        Knock{resets_, false, {Bytes(pads_ && !helper ? kFullPacketBytes : 0, '\0')}}.message());
}

void Detours::knock_by_helpers(std::span<const Way> silent) {
  for (const auto& [helper, peer] : peers_) {
    if (!peer.is_direct()) continue;
    for (const Way& way : silent) knock(way.first, peer.lane, helper);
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
      return peer.found || peer.given_up || bypasses_.contains(way.first);
    });
    return silent.empty();
  };
  for (Time round_due = began; !over();) {
    // When a large cluster dials all at once, that may take a minute. So the longer the others took
    // to answer, the longer the silent are waited for.
    const Duration took = std::max(connected_at_, began) - began;
    const Duration overdue = env_.now() - began - 2 * took;
    if (overdue >= *patience_) {
      for (const Way& way : silent) peers_.at(way.first).given_up = true;
      return;
    }
    const bool is_round = env_.now() >= round_due;
    if (is_round || silent.size() <= kFewPeers) {
      for (const auto& [to, lane] : silent) knock(to, lane, std::nullopt);
    }
    if (is_round && overdue >= *patience_ / 5) knock_by_helpers(silent);
    if (is_round) round_due = env_.now() + *patience_ / kKnocksInAPatience;
    changed_->wait_until(std::min(round_due, env_.now() + kKnockGapForFew), over);
  }
}

// The peer may only be late. So the first search is direct, and a helper is taken only if no direct
// echo has come by the next.
void Detours::search_again(NodeId to) {
  const auto known = peers_.find(to);
  if (known == peers_.end() || bypasses_.contains(to) || env_.now() >= helped_until_) return;
  Peer& doubted = known->second;
  if (!doubted.found || env_.now() < doubted.next_search) return;
  doubted.next_search = env_.now() + patience_.value_or(0s) / kKnocksInAPatience * 3 / 4;
  if (doubted.offer)
    return void(doubted = {.lane = doubted.lane, .found = true, .helper = doubted.offer});
  knock(to, doubted.lane, std::nullopt);
  if (++doubted.doubts == 1) return;
  for (size_t tries = 0; tries < std::min(kHelpersForDoubt, peers_.size()); ++tries) {
    const auto& [helper, peer] = *std::next(peers_.begin(), env_.random() % peers_.size());
    if (peer.is_direct() && peer.doubts == 0) knock(to, peer.lane, helper);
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

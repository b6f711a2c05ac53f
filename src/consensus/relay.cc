#include "consensus/relay.h"

#include <algorithm>
#include <map>

namespace tidecp::consensus {
namespace {

constexpr size_t kMaxQueuedBytes = 64 << 20;
constexpr int kSilentHeartbeats = 3;  // Well within any election timeout.
constexpr Duration kDirectFor = 10s;

// Every message travels in this.
template <class Inner>
struct Stamped {
  static constexpr net::MessageKind kKind = Inner::kKind;
  ClusterId cluster;
  Inner inner;  // Last, so that it can gain fields.
};

// One Append for several followers in a row.
struct Spread {
  Append append;
  std::vector<NodeId> followers;
};

}  // namespace

template <class... Messages>
void Relay::listen(std::type_identity<std::variant<Messages...>> /*kinds*/) {
  (rpc_.on_routed<Stamped<Messages>>(
       [this](NodeId from, const net::Path& back, Stamped<Messages> stamped) {
         if (badge_.is_foreign(stamped.cluster)) return;
         if (std::is_same_v<Messages, Append>) std::tie(appender_, back_) = std::pair(from, back);
         receiver_(from, std::move(stamped.inner));
       }),
   ...);
}

void Relay::start(Receiver receiver) {
  receiver_ = std::move(receiver);
  listen(std::type_identity<Message>());
}

template <class Any>
void Relay::transmit(std::span<const NodeId> to, const net::Path& path, Any message) {
  net::Router& router = rpc_.router();
  if (router.queued_bytes(path.carrier.value_or(to[0]), path.lane) > kMaxQueuedBytes) return;
  Bytes packed = net::pack(Stamped<Any>{badge_.cluster, std::move(message)});
  path.carrier ? router.send(to, path, packed) : router.send(to[0], path, std::move(packed));
}

void Relay::send(Raft& raft, std::vector<Envelope> envelopes) {
  const auto is_append = [](const Envelope& one) {
    return std::holds_alternative<Append>(one.message);
  };
  const Members& members = raft.log().members();
  std::vector<std::optional<NodeId>> relays;
  if (raft.leading() != nullptr && rpc_.topology().is_wide(members.size()) &&
      std::ranges::any_of(envelopes, is_append)) {
    relays = choose_relays(*raft.leading(), members);
  }
  std::map<NodeId, std::vector<Spread>> by_relay;
  for (auto& [to, message] : envelopes) {
    auto* append = std::get_if<Append>(&message);
    if (append != nullptr && to < relays.size() && relays[to]) {
      std::vector<Spread>& spreads = by_relay[*relays[to]];
      auto same = std::ranges::find(spreads, *append, &Spread::append);
      if (same == spreads.end()) same = spreads.insert(same, {std::move(*append)});
      same->followers.push_back(to);
      continue;
    }
    const auto send_one = [this, to = to]<class Any>(Any& chosen) {
      const bool retraces = std::is_same_v<Any, Ack> && to == appender_;
      transmit({&to, 1}, retraces ? back_ : net::Path{Any::kLane}, std::move(chosen));
    };
    std::visit(send_one, message);
  }
  rpc_.router().together([&] {
    for (auto& [relay, spreads] : by_relay) {
      for (auto& [append, followers] : spreads) {
        transmit(followers, {Append::kLane, relay, net::Manner::kSpread}, std::move(append));
      }
    }
  });
}

// By follower. One must also have been heard by itself lately, or a broken link to it would not
// show.
std::vector<std::optional<NodeId>> Relay::choose_relays(const Leader& leader,
                                                        const Members& members) {
  const Timing timing(members.size());
  const Time now = rpc_.env().now();
  const net::Lattice grid(members.size());
  std::vector<std::optional<NodeId>> by_row(grid.row_length());
  std::vector<std::optional<NodeId>> relays(kMaxNodes);
  // From the end, which spares the workers' root.
  for (size_t seat = members.size(); seat-- > 0;) {
    const NodeId id = members[seat].id;
    if (leader.silence(id) > kSilentHeartbeats * timing.heartbeat) {
      direct_until_[id] = now + kDirectFor;
    }
    if (id == rpc_.self() || now < direct_until_[id]) continue;
    if (now > rpc_.last_heard(id) + timing.timeout) continue;
    std::optional<NodeId>& relay = by_row[grid.row_of(seat)];
    if (!relay) relay = id;
    relays[id] = relay;
  }
  return relays;
}

}  // namespace tidecp::consensus

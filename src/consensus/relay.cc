#include "consensus/relay.h"

#include <algorithm>
#include <map>

#include "net/topology.h"

namespace tidecp::consensus {
namespace {

constexpr size_t kMaxQueuedBytes = 64 << 20;
constexpr size_t kMostDirectMembers = 64;
constexpr int kSilentHeartbeats = 3;  // Well within any election timeout.
constexpr Duration kDirectFor = 10s;
constexpr Duration kGatherFor = 20ms;

}  // namespace

template <class Any, class Handler>
void Relay::on(Handler handler) {
  rpc_.on<Stamped<Any>>([this, handler](NodeId from, Stamped<Any> stamped) {
    if (!badge_.is_foreign(stamped.cluster)) handler(from, std::move(stamped.inner));
  });
}

template <class... Messages>
void Relay::listen(std::type_identity<std::variant<Messages...>> /*kinds*/) {
  (on<Messages>([this](NodeId from, Messages message) {
     if (std::is_same_v<Messages, Append>) route_.reset();
     receiver_(from, std::move(message));
   }),
   ...);
}

template <class Any>
void Relay::transmit(NodeId to, const Any& message) {
  if (rpc_.env().network().queued_bytes(to, Any::kLane) > kMaxQueuedBytes) return;
  rpc_.send(to, Stamped<Any>{message, badge_.cluster});
}

void Relay::start(Receiver receiver, std::function<void()> wake) {
  receiver_ = std::move(receiver);
  wake_ = std::move(wake);
  listen(std::type_identity<Message>());
  on<Spread>(std::bind_front(&Relay::pass_on, this));
  on<PassedAppend>([this](NodeId relay, PassedAppend passed) {
    route_ = {net::checked_id(passed.leader), relay};
    receiver_(passed.leader, std::move(passed.inner));
  });
  on<PassedAck>(std::bind_front(&Relay::gather, this));
  on<Acks>([this](NodeId, const Acks& row) {
    for (const auto& [follower, ack] : row.acks) receiver_(net::checked_id(follower), ack);
  });
}

void Relay::send(Raft& raft, std::vector<Envelope> envelopes) {
  const auto is_append = [](const Envelope& one) {
    return std::holds_alternative<Append>(one.message);
  };
  absl::flat_hash_map<NodeId, NodeId> relays;
  if (raft.leading() != nullptr && std::ranges::any_of(envelopes, is_append)) {
    relays = choose_relays(*raft.leading(), raft.log().members());
  }
  std::map<NodeId, std::vector<Spread>> by_relay;
  for (auto& [to, message] : envelopes) {
    auto* append = std::get_if<Append>(&message);
    const auto* ack = std::get_if<Ack>(&message);
    if (append != nullptr && relays.contains(to)) {
      std::vector<Spread>& spreads = by_relay[relays[to]];
      auto same = std::ranges::find(spreads, *append, &Spread::append);
      if (same == spreads.end()) same = spreads.insert(same, {{}, std::move(*append)});
      same->followers.push_back(to);
    } else if (ack != nullptr && route_ && route_->leader == to) {
      transmit(route_->relay, PassedAck{to, *ack});
    } else {
      std::visit([this, to = to](const auto& chosen) { transmit(to, chosen); }, message);
    }
  }
  for (const auto& [relay, spreads] : by_relay) {
    for (const Spread& spread : spreads) transmit(relay, spread);
  }
  if (rpc_.env().now() >= wake_at()) return_acks();
}

// A follower must also have been heard by itself lately, or a broken link to it would not show.
absl::flat_hash_map<NodeId, NodeId> Relay::choose_relays(const Leader& leader,
                                                         const Members& members) {
  if (members.size() <= kMostDirectMembers) return {};
  const Timing timing(members.size());
  const Time now = rpc_.env().now();
  direct_until_.resize(kMaxNodes);
  const size_t columns = net::Grid(members.size()).columns();
  std::vector<std::optional<NodeId>> by_row(columns);
  absl::flat_hash_map<NodeId, NodeId> relays(members.size());
  // From the end, which spares the workers' root.
  for (size_t seat = members.size(); seat-- > 0;) {
    const NodeId id = members[seat].id;
    if (leader.silence(id) > kSilentHeartbeats * timing.heartbeat) {
      direct_until_[id] = now + kDirectFor;
    }
    if (id == rpc_.self() || now < direct_until_[id]) continue;
    if (now > rpc_.last_heard(id) + timing.timeout) continue;
    std::optional<NodeId>& relay = by_row[seat / columns];
    if (!relay) relay = id;
    relays[id] = *relay;
  }
  return relays;
}

void Relay::pass_on(NodeId leader, Spread spread) {
  row_size_ = spread.followers.size();
  const PassedAppend passed{leader, std::move(spread.append)};
  for (const NodeId follower : spread.followers) transmit(net::checked_id(follower), passed);
}

void Relay::gather(NodeId follower, const PassedAck& passed) {
  if (net::checked_id(passed.leader) != gathered_for_) return_acks();
  gathered_for_ = passed.leader;
  gathered_.acks.emplace_back(follower, passed.inner);
  if (gathered_.acks.size() >= row_size_) {
    return_acks();
  } else if (gathered_.acks.size() == 1) {
    gathered_until_ = rpc_.env().now() + kGatherFor;
    wake_();
  }
}

void Relay::return_acks() {
  if (!gathered_.acks.empty()) transmit(gathered_for_, std::exchange(gathered_, {}));
}

}  // namespace tidecp::consensus

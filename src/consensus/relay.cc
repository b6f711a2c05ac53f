#include "consensus/relay.h"

#include <algorithm>
#include <map>

namespace tidecp::consensus {
namespace {

constexpr size_t kMaxQueuedBytes = 64 << 20;
constexpr int kSilentHeartbeats = 3;  // Well within any election timeout.
constexpr Duration kDirectFor = 10s;
constexpr Duration kDescentGap = 200ms;
constexpr Duration kAgreedFor = 1s;
constexpr Duration kUsualWait = 5s;
constexpr Duration kHelpsFor = 15s;
constexpr size_t kMostCopies = 8;
constexpr size_t kMostCopiesInWideStep = 32;
constexpr size_t kMostCopiedBytes = 64 << 10;

// Goes ahead of requests to a peer that may know the cluster only by an earlier id.
struct Descent {
  static constexpr net::MessageKind kKind = 29;
  static constexpr Lane kLane = Lane::kControl;
  Lineage lineage;
};

template <class Any>
constexpr bool kIsBallot = std::is_same_v<Any, Opinion> || std::is_same_v<Any, Vote>;

template <class Any>
constexpr bool kIsReply =
    kIsBallot<Any> || std::is_same_v<Any, Ack> || std::is_same_v<Any, ReadReply>;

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

bool names_unsound_voters(const Canvass& canvass) {
  const std::optional<Shortfall>& voters = canvass.shortfall;
  return voters && !(voters->unproven.empty() && voters->damaged.empty());
}

}  // namespace

void Relay::set_identity(ClusterId committed, Lineage lineage) {
  if (std::exchange(committed_, committed) != committed) heirs_.clear();
  lineage_ = std::move(lineage);
  stamp_ = committed == 0 || lineage_.empty() ? committed : lineage_.back();
}

template <class Any>
bool Relay::admit(NodeId from, ClusterId stamp, Any& message) {
  if (stamp == stamp_ && from < kMaxNodes) descent_due_[from] = rpc_.env().now() + kAgreedFor;
  if (stamp == committed_ || stamp == 0 || committed_ == 0) return true;
  if constexpr (kIsBallot<Any>) {
    // The resume retired that node, whatever incarnation another history has given it.
    if (descends_from(lineage_, committed_, stamp)) message.voice.incarnation = 0;
  }
  // A reply comes only from a node that has admitted this node's request.
  return kIsReply<Any> || descends_from(lineage_, stamp, committed_) || heirs_.contains(stamp);
}

void Relay::show_descent(NodeId to) {
  if (lineage_.size() < 2 || rpc_.env().now() < descent_due_[to]) return;
  descent_due_[to] = rpc_.env().now() + kDescentGap;
  rpc_.send(to, Descent{lineage_});
}

template <class... Messages>
void Relay::listen(std::type_identity<std::variant<Messages...>> /*kinds*/) {
  (rpc_.on_routed<Stamped<Messages>>(
       [this](NodeId from, const net::Path& back, Stamped<Messages> stamped) {
         if (!admit(from, stamped.cluster, stamped.inner)) return;
         Contact& contact = contacts_[from];
         if (back.carrier && back.manner == net::Manner::kRelayed) {
           contact.carrier = back.carrier;
           // A copied reply must not ask for copies, or two peers would keep each other copying.
           if (!kIsReply<Messages>) contact.asked_round_at = rpc_.env().now();
           if constexpr (std::is_same_v<Messages, Canvass>) {
             heard_of_unsound_ |= names_unsound_voters(stamped.inner);
           }
         } else if (kIsReply<Messages>) {
           contact.unanswered_since.reset();
         }
         if (std::is_same_v<Messages, Append>) {
           std::tie(appender_, back_, leaders_cluster_) = std::tuple(from, back, stamped.cluster);
         }
         receiver_(from, std::move(stamped.inner));
       }),
   ...);
}

void Relay::start(Receiver receiver) {
  receiver_ = std::move(receiver);
  listen(std::type_identity<Message>());
  rpc_.on<Descent>([this](NodeId, const Descent& descent) {
    const Lineage& ids = descent.lineage;
    if (!ids.empty() && descends_from(ids, ids.back(), committed_)) heirs_.insert(ids.back());
  });
}

template <class Any>
void Relay::transmit(std::span<const NodeId> to, const net::Path& path, Any message) {
  net::Router& router = rpc_.router();
  if (router.queued_bytes(path.carrier.value_or(to[0]), path.lane) > kMaxQueuedBytes) return;
  Bytes packed = net::pack(Stamped<Any>{stamp_, std::move(message)});
  path.carrier ? router.send(to, path, packed) : router.send(to[0], path, std::move(packed));
}

// In a wide cluster, copies for all would take more connections than the election itself. And an
// ordinary election of hundreds may take long.
template <class Any>
bool Relay::needs_copies(const Raft& raft, NodeId to) const {
  const Time now = rpc_.env().now();
  const Contact& contact = contacts_[to];
  if (to == rpc_.self()) return false;
  if (kIsReply<Any>) return contact.asked_round_at + kUsualWait > now;
  if (!waiting_since_ || now <= *waiting_since_ + kUsualWait) return false;
  const size_t nodes = raft.log().members().size();
  return !rpc_.topology().is_wide(nodes) || contact.carrier ||
         now > contact.unanswered_since.value_or(now) + Timing(nodes).timeout / 2;
}

// A wide cluster shares out a few among all that need them, by chance if they do not go round.
size_t Relay::copies_for_each(const Raft& raft, std::span<const Envelope> envelopes) {
  if (!rpc_.topology().is_wide(raft.log().members().size())) return kMostCopies;
  const size_t needy = std::ranges::count_if(envelopes, [&](const Envelope& one) {
    return std::visit([&]<class Any>(const Any&) { return needs_copies<Any>(raft, one.to); },
                      one.message);
  });
  if (needy == 0) return 0;
  return std::min(kMostCopies, (kMostCopiesInWideStep + rpc_.env().random() % needy) / needy);
}

// They go through other members, drawn anew each time if there are too many. They take any lane,
// since a lost packet holds up only its own connection, and the other lanes are idle without a
// leader.
template <class Any>
void Relay::send_copies(const Members& members, NodeId to, const Any& message, size_t count) {
  if (Any::kLane != Lane::kControl || wire::encode(message).size() > kMostCopiedBytes) return;
  size_t first = std::ranges::upper_bound(members, to, {}, &Member::id) - members.begin();
  if (members.size() > count + 1) first = rpc_.env().random() % members.size();
  std::set<NodeId> carriers;
  if (contacts_[to].carrier) carriers.insert(*contacts_[to].carrier);
  for (size_t i = 0; i < std::min(members.size(), count); ++i) {
    carriers.insert(members[(first + i) % members.size()].id);
  }
  for (const NodeId carrier : carriers) {
    const auto lane = static_cast<Lane>(rpc_.env().random() % kLanes);
    if (carrier != to && carrier != rpc_.self()) transmit({&to, 1}, {lane, carrier}, message);
  }
}

// A sound node waits with those that are not, since it may have the only log that can win. It does
// not begin to while it knows a leader, or one deaf node would keep all the others copying.
bool Relay::awaits_quorum(Raft& raft) {
  const Time now = rpc_.env().now();
  if (std::exchange(heard_of_unsound_, false) && !raft.leader()) helps_until_ = now + kHelpsFor;
  return !raft.caught_up() || now < helps_until_ ||
         (raft.leading() && !raft.leading()->has_seated_voters());
}

void Relay::send(Raft& raft, std::vector<Envelope> envelopes) {
  const bool waits = awaits_quorum(raft);
  if (waiting_since_ && !waits) {
    for (Contact& contact : contacts_) contact = {contact.asked_round_at};
  }
  waiting_since_ = waits ? std::optional(waiting_since_.value_or(rpc_.env().now())) : std::nullopt;
  const auto is_append = [](const Envelope& one) {
    return std::holds_alternative<Append>(one.message);
  };
  const Members& members = raft.log().members();
  std::vector<std::optional<NodeId>> relays;
  if (raft.leading() != nullptr && rpc_.topology().is_wide(members.size()) &&
      std::ranges::any_of(envelopes, is_append)) {
    relays = choose_relays(*raft.leading(), members);
  }
  const size_t copies = copies_for_each(raft, envelopes);
  std::map<NodeId, std::vector<Spread>> by_relay;
  for (auto& [to, message] : envelopes) {
    if (!std::visit([]<class Any>(const Any&) { return kIsReply<Any>; }, message)) show_descent(to);
    auto* append = std::get_if<Append>(&message);
    if (append != nullptr && to < relays.size() && relays[to]) {
      std::vector<Spread>& spreads = by_relay[*relays[to]];
      auto same = std::ranges::find(spreads, *append, &Spread::append);
      if (same == spreads.end()) same = spreads.insert(same, {std::move(*append)});
      same->followers.push_back(to);
      continue;
    }
    const auto send_one = [&, to = to]<class Any>(Any& chosen) {
      const bool copied = needs_copies<Any>(raft, to);
      if (copied) send_copies(members, to, chosen, copies);
      if (waits && !kIsReply<Any> && !contacts_[to].unanswered_since) {
        contacts_[to].unanswered_since = rpc_.env().now();
      }
      const bool retraces = !copied && std::is_same_v<Any, Ack> && to == appender_;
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
    if (!relay && rpc_.router().may_carry(id)) relay = id;
    relays[id] = relay;
  }
  return relays;
}

}  // namespace tidecp::consensus

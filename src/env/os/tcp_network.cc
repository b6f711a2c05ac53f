#include "env/os/tcp_network.h"

#include <boost/asio/executor_work_guard.hpp>
#include <ranges>

#include "base/error.h"
#include "env/os/limits.h"

namespace tidecp::os {
namespace {

// When a large cluster dials all at once, first packets can take seconds.
constexpr Duration kGracePerPeer = 10ms;

// A member counts as running for this long after a message.
constexpr Duration kSignOfLife = 3s;

// A pulse is an empty message. It waits behind whatever the holder of the node's lock has sent to
// that peer on its lane. On this one that is seldom so for several peers.
constexpr Lane kPulseLane = Lane::kRead;

}  // namespace

TcpNetwork::TcpNetwork(Env& env, NodeLock& lock, Identity identity, const std::string& listen)
    : env_(env),
      lock_(lock),
      identity_(std::move(identity)),
      listener_(contexts_, identity_, listen) {
  if (identity_.address.empty()) identity_.address = listener_.address();
  HostPort::parse(identity_.address);
  identity_.badge = [this] {
    const std::lock_guard lock(mutex_);
    return badge_;
  };
  identity_.lineage = [this] {
    const std::lock_guard lock(mutex_);
    return lineage_;
  };
  identity_.home = [this] {
    const std::lock_guard lock(mutex_);
    const auto own = peers_.find(identity_.self);
    return own == peers_.end() ? Home() : own->second.home;
  };
  nameless_ = identity_;
  nameless_.self = kUnknownNode;
  raise_file_limit();
  for (size_t lane = 0; lane < kLanes; ++lane) {
    threads_.emplace_back([this, lane] {
      pthread_setname_np(pthread_self(), fmt::format("lane{}", lane).c_str());
      const auto keep_running = asio::make_work_guard(contexts_[lane]);
      contexts_[lane].run();
    });
  }
  threads_.emplace_back([this](const std::stop_token& stop) { pulse_until(stop); });
}

void TcpNetwork::stop() {
  for (asio::io_context& context : contexts_) context.stop();
  threads_.clear();
}

void TcpNetwork::set_receiver(Receiver receiver) {
  env_.locked([&] { receiver_ = std::move(receiver); });
  std::call_once(listening_, [this] {
    listener_.start({.objection = std::bind_front(&TcpNetwork::objection, this),
                     .greeted =
                         [this](const Hello& hello, const std::string& address) {
                           const std::lock_guard lock(mutex_);
                           Peer& peer = peers_[hello.from];
                           if (hello.badge.incarnation >= peer.newest ||
                               hello.address == peer.listed ||
                               has_missed_a_resume_and_moved(hello, peer)) {
                             redirect(peer, address);
                             peer.caller = hello;
                           }
                         },
                     .received = std::bind_front(&TcpNetwork::receive, this),
                     .called_nameless =
                         [this](const Hello& hello) {
                           const std::lock_guard lock(mutex_);
                           if (std::ranges::count(hello.lineage.value, badge_.cluster) > 0) {
                             call_from_cluster_ = hello.home.value.as_of;
                           }
                         }});
  });
}

void TcpNetwork::set_drop_handler(DropHandler handler) {
  env_.locked([&] { drop_handler_ = std::move(handler); });
}

void TcpNetwork::set_address(NodeId peer, const std::string& address) {
  const std::lock_guard lock(mutex_);
  Peer& known = peers_[peer];
  if (std::exchange(known.configured, address) != address) redirect(known, address);
}

void TcpNetwork::set_badge(Badge own) {
  const std::lock_guard lock(mutex_);
  badge_ = own;
}

void TcpNetwork::set_lineage(Lineage own) {
  const std::lock_guard lock(mutex_);
  lineage_ = std::move(own);
}

void TcpNetwork::expect(NodeId peer, const std::string& address, Incarnation committed,
                        Incarnation newest) {
  const std::lock_guard lock(mutex_);
  Peer& known = peers_[peer];
  if (std::exchange(known.listed, address) != address) {
    known.heard_at = Time::min();
    known.double_of = 0;
  }
  known.committed = committed;
  known.newest = newest;
}

void TcpNetwork::set_home(NodeId member, const std::string& address, uint64_t as_of) {
  const std::lock_guard lock(mutex_);
  Home& home = peers_[member].home;
  home.address = checksum(address);
  home.as_of = as_of;
}

void TcpNetwork::set_last_boot(NodeId member, BootId boot) {
  const std::lock_guard lock(mutex_);
  peers_[member].home.last_boot = boot;
}

void TcpNetwork::set_own_boots(const std::vector<BootId>& boots) {
  const std::lock_guard lock(mutex_);
  peers_[identity_.self].home.own_boots = boots;
}

// The resume has retired its incarnation, but has kept its place where it used to be. A machine
// that was replaced at that address does not know the last boot there.
bool TcpNetwork::has_missed_a_resume_and_moved(const Hello& hello, const Peer& peer) const {
  return descends_from(lineage_, badge_.cluster, hello.badge.cluster) &&
         hello.home.value.is_at(peer.listed) && hello.home.value.knows(peer.home.last_boot);
}

// Across a resume, a caller from after it may catch this node up. One from before it is a member
// that was absent if it has or had that member's address, and otherwise belongs to the original of
// this copy.
bool TcpNetwork::is_foreign(const Hello& hello) const {
  if (!badge_.is_foreign(hello.badge.cluster)) return false;
  const Lineage& theirs = hello.lineage.value;
  if (std::ranges::count(theirs, badge_.cluster) > 0) {
    return std::ranges::any_of(theirs, [this](ClusterId id) {
      return copies_.contains(id) && std::ranges::count(lineage_, id) == 0;
    });
  }
  const auto peer = peers_.find(hello.from);
  return std::ranges::count(lineage_, hello.badge.cluster) == 0 || peer == peers_.end() ||
         (peer->second.listed != hello.address &&
          !has_missed_a_resume_and_moved(hello, peer->second));
}

// A member that runs on, well after it has called from a resumed cluster, exists twice. So that
// cluster is a copy, and must not catch this node up when the member stops.
void TcpNetwork::hear_listed(Peer& peer, Badge badge) {
  peer.heard_at = env_.now();
  peer.heard = badge;
  if (peer.double_of != 0 && badge.cluster == badge_.cluster &&
      peer.heard_at > peer.doubled_at + kSignOfLife) {
    copies_.insert(std::exchange(peer.double_of, 0));
  }
  reclaim(peer, badge.incarnation);
}

// Whether a caller from another address stands for a member that is running, and is no successor.
bool TcpNetwork::is_double(Peer& peer, Badge badge) {
  const Time now = env_.now();
  if (peer.heard_at < now - kSignOfLife) return false;
  if (!peer.heard.is_foreign(badge.cluster)) return badge.incarnation <= peer.heard.incarnation;
  if (badge.cluster == badge_.cluster) return false;  // The listed one has missed a resume.
  if (std::exchange(peer.double_of, badge.cluster) != badge.cluster) peer.doubled_at = now;
  return true;
}

std::string TcpNetwork::objection(const Hello& hello) {
  const std::lock_guard lock(mutex_);
  if (is_foreign(hello)) return "the two nodes belong to different clusters";
  const auto found = peers_.find(hello.from);
  if (found == peers_.end()) return "";
  Peer& peer = found->second;
  if (hello.address == peer.listed) {
    hear_listed(peer, hello.badge);
    return "";
  }
  if (hello.badge.incarnation < peer.committed && !has_missed_a_resume_and_moved(hello, peer)) {
    return fmt::format("node {}{}{}", hello.from, kReplaced, peer.listed);
  }
  if (is_double(peer, hello.badge)) return fmt::format("{}{}", kOriginalRuns, peer.listed);
  // A member that moves takes its log along. This one's is from before it left that address.
  const Home& home = hello.home.value;
  if (home.is_at(hello.address) && !peer.home.is_at(hello.address) &&
      home.as_of < peer.home.as_of) {
    return fmt::format("{}{}", kOriginalMoved, peer.listed);
  }
  return "";
}

void TcpNetwork::redirect(Peer& peer, const std::string& address) {
  peer.address = address;
  for (const auto& link : peer.links) {
    if (link) link->set_address(address);
  }
}

// A replaced machine may have called before it was known to be one. The member at the listed
// address has no cause to call again, so any message from it takes the address back.
void TcpNetwork::reclaim(Peer& peer, Incarnation of_listed) {
  if (!peer.caller || peer.caller->address == peer.listed) return;
  const Incarnation of_caller = peer.caller->badge.incarnation;
  if (of_caller > of_listed && of_caller >= peer.committed) return;
  peer.caller.reset();
  redirect(peer, peer.listed);
}

void TcpNetwork::send(NodeId to, Lane lane, Bytes message) {
  check(message.size() <= kMaxMessageBytes, "a message is within the limit");
  if (to != identity_.self) {
    sent_[size_t(lane)] += message.size();
    Link* const link = this->link(to, lane);
    if (link && link->push(std::move(message))) lock_.after_unlock([link] { link->flush(); });
    return;
  }
  queued_to_self_[size_t(lane)] += message.size();
  asio::post(contexts_[size_t(lane)], [this, lane, message = std::move(message)]() mutable {
    queued_to_self_[size_t(lane)] -= message.size();
    std::vector<Bytes> messages;
    messages.push_back(std::move(message));
    deliver(identity_.self, lane, std::move(messages));
  });
}

void TcpNetwork::dial(NodeId to, Lane lane) {
  if (to == identity_.self) return;
  if (Link* link = this->link(to, lane)) link->open();
}

void TcpNetwork::call_left_behind(const std::string& address) {
  const std::lock_guard lock(mutex_);
  const auto [place, is_new] =
      left_behind_.try_emplace(address, contexts_[size_t(Lane::kControl)], nameless_, kUnknownNode,
                               Lane::kControl, /*grace=*/0s);
  if (is_new) place->second.set_address(address);
  place->second.open();
}

std::optional<uint64_t> TcpNetwork::take_call_from_cluster() {
  const std::lock_guard lock(mutex_);
  return std::exchange(call_from_cluster_, std::nullopt);
}

bool TcpNetwork::has_refused(NodeId peer, Duration within) const {
  const std::lock_guard lock(mutex_);
  const auto found = peers_.find(peer);
  const auto refused = [since = env_.now() - within](const std::unique_ptr<Link>& link) {
    return link && link->refused_at() > since;
  };
  return found != peers_.end() && std::ranges::any_of(found->second.links, refused);
}

bool TcpNetwork::is_deaf(NodeId peer, Duration within) const {
  const std::lock_guard lock(mutex_);
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return false;
  bool has_timed_out = false;
  for (const auto& link : found->second.links) {
    const std::optional<PacketCounts> counts = link ? link->packet_counts() : std::nullopt;
    if (!counts) continue;
    if (counts->since_acknowledgement < within) return false;
    has_timed_out |= counts->timeouts > 0;
  }
  return has_timed_out;
}

void TcpNetwork::exchange_pulses(const std::vector<NodeId>& ascending) {
  const std::lock_guard lock(mutex_);
  std::erase_if(missed_pulses_,
                [&](const auto& it) { return !std::ranges::binary_search(ascending, it.first); });
  for (const NodeId peer : ascending) missed_pulses_.try_emplace(peer);
  if (!ascending.empty()) has_pulses_.notify_all();
}

Duration TcpNetwork::pulse_gap(NodeId peer) {
  const std::lock_guard lock(mutex_);
  return missed_pulses_.at(peer).value_or(0) * kPulsePeriod;
}

// The node's own pulse queues on the lane's thread with those of its peers. So while that thread
// does not run, or waits for the node's lock, no pulse counts as missed.
void TcpNetwork::pulse_until(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "pulse");
  std::condition_variable_any resting;
  std::unique_lock lock(mutex_);
  while (has_pulses_.wait(lock, stop, [this] { return !missed_pulses_.empty(); }) &&
         !stop.stop_requested()) {
    const auto peers = missed_pulses_;
    lock.unlock();
    for (const NodeId peer : std::views::keys(peers)) {
      Link* const link = this->link(peer, kPulseLane);
      if (link && link->push({})) link->flush();
    }
    if (!awaits_own_pulse_.exchange(true)) {
      asio::post(contexts_[size_t(kPulseLane)], [this] {
        const std::lock_guard counting(mutex_);
        for (std::optional<int>& missed : std::views::values(missed_pulses_)) {
          if (missed) ++*missed;
        }
        awaits_own_pulse_ = false;
      });
    }
    lock.lock();
    resting.wait_for(lock, stop, kPulsePeriod, [] { return false; });
  }
}

// Any message stands for a pulse that may be waiting behind it.
void TcpNetwork::receive(NodeId from, Lane lane, std::vector<Bytes> messages) {
  const bool has_pulse = lane == kPulseLane && std::erase(messages, Bytes()) > 0;
  {
    const std::lock_guard lock(mutex_);
    const auto missed = missed_pulses_.find(from);
    if (missed != missed_pulses_.end() && (has_pulse || missed->second)) missed->second = 0;
  }
  if (!messages.empty()) deliver(from, lane, std::move(messages));
}

bool TcpNetwork::hears_original(NodeId peer) const {
  const std::lock_guard lock(mutex_);
  const auto found = peers_.find(peer);
  const auto told = [since = env_.now() - kSignOfLife](const std::unique_ptr<Link>& link) {
    return link && link->told_of_original_at() > since;
  };
  return found != peers_.end() && std::ranges::any_of(found->second.links, told);
}

size_t TcpNetwork::queued_bytes(NodeId to, Lane lane) const {
  if (to == identity_.self) return queued_to_self_[size_t(lane)];
  const std::lock_guard lock(mutex_);
  const auto peer = peers_.find(to);
  const Link* link = peer == peers_.end() ? nullptr : peer->second.links[size_t(lane)].get();
  return link == nullptr ? 0 : link->queued_bytes();
}

Transmissions TcpNetwork::take_transmissions(NodeId to) {
  const std::lock_guard lock(mutex_);
  Transmissions total;
  const auto peer = peers_.find(to);
  if (peer == peers_.end()) return total;
  for (const auto& link : peer->second.links) {
    if (link) link->take_transmissions(total);
  }
  return total;
}

// Null if the peer's address is unknown.
Link* TcpNetwork::link(NodeId to, Lane lane) {
  const std::lock_guard lock(mutex_);
  const auto peer = peers_.find(to);
  if (peer == peers_.end()) return nullptr;
  std::unique_ptr<Link>& link = peer->second.links[size_t(lane)];
  if (!link) {
    link = std::make_unique<Link>(contexts_[size_t(lane)], identity_, to, lane,
                                  kGracePerPeer * peers_.size());
    link->set_address(peer->second.address);
    link->on_drop = [this, to, lane](Drop cause) {
      env_.locked([&] { drop_handler_(to, lane, cause); });
    };
  }
  return link.get();
}

void TcpNetwork::deliver(NodeId from, Lane lane, std::vector<Bytes> messages) {
  try {
    env_.locked([&] {
      for (Bytes& message : messages) {
        if (from != identity_.self) received_[size_t(lane)] += message.size();
        if (receiver_) receiver_(from, lane, std::move(message));
      }
    });
  } catch (const std::exception& error) {
    env_.die(fmt::format("a message handler failed: {}", error.what()));
  }
}

}  // namespace tidecp::os

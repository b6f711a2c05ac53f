#include "consensus/leader.h"

#include <algorithm>

namespace tidecp::consensus {
namespace {

constexpr size_t kMaxUncommittedBytes = 16 << 20;
constexpr size_t kMaxReads = 8 * kMaxNodes;
constexpr size_t kMaxSnapshotsInFlight = 4;
constexpr double kSlowestSnapshotBytesPerSecond = 1e6;

}  // namespace

Leader::Leader(Replica& replica, Poll poll)
    : replica_(replica),
      timing_(replica.timing()),
      elected_at_(replica.now),
      first_index_(replica.log.last().index + 1),
      poll_(std::move(poll)),
      awaited_{first_index_, 0, replica.now},
      beat_at_(replica.now - timing_.heartbeat) {
  add_peers();
  // The founders go into the log, so that later nodes need no other source for them.
  append(first_index_ == 1 ? Entry::Payload(replica.log.members()) : Noop{});
}

void Leader::receive(NodeId from, const Ack& ack) {
  const auto found = peers_.find(from);
  const Index last = replica_.log.last().index;
  if (found == peers_.end() || ack.matched > last || ack.durable > ack.matched) return;
  Peer& peer = found->second;
  if (peer.boot != ack.boot) {
    if (ack.beat < peer.beat) return;  // From an earlier boot.
    // What an earlier boot stored may be gone.
    peer = {.feed = peer.feed, .voter = peer.voter, .boot = ack.boot, .welcome = last + 1};
    if (ack.abstaining) newest_welcome_ = peer.welcome;
  }
  peer.heard = replica_.now;
  peer.counts = peer.counts || !ack.abstaining;
  peer.damaged = ack.damaged && !peer.counts;
  peer.durable = std::max(peer.durable, ack.durable);
  peer.beat = std::max(peer.beat, std::min(ack.beat, beat_));
  peer.feed.receive(ack, replica_.log);
  if (!peer.feed.needs_snapshot()) peer.snapshot_deadline = {};
}

void Leader::receive(NodeId from, const ReadRequest& request) {
  if (reads_.size() >= kMaxReads) return;
  reads_.push_back({from, {request, std::max(replica_.commit, first_index_)}, beat_ + 1});
}

bool Leader::step() {
  const Log& log = replica_.log;
  const Time now = replica_.now;
  advance();
  const bool heartbeat = now >= wake_at();
  if (heartbeat) {
    ++beat_;
    beat_at_ = now;
    advance();  // This node may be a quorum by itself.
  }
  // Any new entry serves as a welcome, so nodes that start together share one.
  if (newest_welcome_ > log.last().index && (heartbeat || replica_.commit == log.last().index)) {
    append(Noop{});
  }
  replicate(heartbeat);
  send_snapshots();

  // Those who leave are fed until they have been told that their removal is committed.
  if (replica_.commit >= std::max(log.members_index(), first_index_)) {
    if (!is_voter(log.members(), replica_.self) && poll_.empty()) return false;
    if (peers_.size() > log.members().size()) {
      std::erase_if(peers_,
                    [&](const auto& peer) { return !find_member(log.members(), peer.first); });
    }
  }
  if (!heartbeat) return true;
  watch_laggards();
  if (now < elected_at_ + timing_.longest_election_timeout()) return true;
  return !replica_.disk_lags() && hears_quorum();
}

Time Leader::wake_at() const {
  return beat_at_ + (read_needs_beat() ? timing_.read_gap : timing_.heartbeat);
}

bool Leader::read_needs_beat() const {
  return !reads_.empty() && reads_.back().beat > beat_ && confirmed_beat_ == beat_;
}

Index Leader::propose(Bytes record) {
  const Log& log = replica_.log;
  if (log.bytes_between(replica_.commit, log.last().index) > kMaxUncommittedBytes) {
    throw Error(Code::kBusy, "too many control records await a majority");
  }
  return append(std::move(record));
}

Index Leader::change_members(Members members) {
  const Members& current = replica_.log.members();
  if (replica_.log.members_index() > replica_.commit || !poll_.empty()) {
    throw Error(Code::kBusy, "another change of members, or a recovery, is under way");
  }
  size_t changes = 0;
  for (const Member& member : current) changes += member.voter && !is_voter(members, member.id);
  for (const Member& member : members) changes += member.voter && !is_voter(current, member.id);
  if (changes > 1) throw Error(Code::kInvalid, "only one voter may come or go at a time");
  if (count_voters(members) == 0) throw Error(Code::kInvalid, "the last voter cannot go");
  for (const Member& member : members) {
    if (member.voter && !is_voter(current, member.id) && !is_caught_up(member.id)) {
      throw Error(Code::kBusy, "node {} must catch up as a learner before it votes", member.id);
    }
  }
  if (!has_live_majority(members)) throw Error(Code::kBusy, "too few of those voters are up");
  const Index index = append(std::move(members));
  add_peers();
  return index;
}

Duration Leader::silence(NodeId node) const {
  const auto found = peers_.find(node);
  if (node == replica_.self) return {};
  return replica_.now - (found == peers_.end() ? elected_at_ : found->second.heard);
}

bool Leader::is_caught_up(NodeId node) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.counts;
}

uint64_t Leader::agreed_by_majority(Measure value) const {
  std::vector<uint64_t> values;
  values.reserve(peers_.size());
  for (const auto& [id, peer] : peers_) {
    if (peer.voter) values.push_back(peer.counts ? value(peer) : 0);
  }
  const auto by_majority = values.begin() + largest_minority(values.size());
  std::nth_element(values.begin(), by_majority, values.end());
  return *by_majority;
}

uint64_t Leader::agreed(Measure value) const {
  if (poll_.empty()) return agreed_by_majority(value);
  uint64_t by_poll = UINT64_MAX;
  for (const NodeId id : poll_.voters()) by_poll = std::min(by_poll, value(peers_.at(id)));
  return std::max(agreed_by_majority(value), by_poll);
}

bool Leader::is_responsive(const Peer& peer) const {
  return replica_.now < peer.heard + timing_.longest_election_timeout();
}

bool Leader::hears_quorum() const {
  if (agreed([this](const Peer& peer) { return is_responsive(peer); }) > 0) return true;
  return !poll_.empty() &&
         poll_of([this](NodeId id) { return is_responsive(peers_.at(id)); }).suffices();
}

Poll Leader::poll_of(Poll::Test passes) const {
  Poll poll(replica_.log);
  for (const auto& [id, peer] : peers_) {
    if (peer.voter && passes(id)) poll.add(id, peer.damaged);
  }
  return poll;
}

bool Leader::has_live_majority(const Members& members) const {
  const size_t live = std::ranges::count_if(members, [this](const Member& member) {
    return member.voter && is_caught_up(member.id) && is_responsive(peers_.at(member.id));
  });
  return live > count_voters(members) / 2;
}

Index Leader::append(Entry::Payload payload) {
  replica_.log.append({replica_.term, std::move(payload)});
  return replica_.log.last().index;
}

void Leader::add_peers() {
  const Members& members = replica_.log.members();
  for (const Member& member : members) {
    peers_.try_emplace(member.id, Peer{Feed(replica_.log.last().index), replica_.now});
  }
  for (auto& [id, peer] : peers_) peer.voter = is_voter(members, id);
  timing_ = replica_.timing();
}

void Leader::advance() {
  if (const auto found = peers_.find(replica_.self); found != peers_.end()) {
    Peer& own = found->second;
    own.heard = replica_.now;
    own.counts = !replica_.abstaining;
    own.damaged = replica_.shows_damage();
    own.durable = replica_.log.durable();
    own.beat = beat_;
  }
  // Copies of an older term's entry prove nothing: a later leader may still replace it.
  const auto durable = [](const Peer& peer) { return peer.durable; };
  const Index stored = agreed(durable);
  if (stored >= first_index_) replica_.commit = std::max(replica_.commit, stored);
  if (replica_.abstaining && established() && replica_.log.durable() >= first_index_) {
    replica_.abstaining = false;
    return advance();  // This node counts from now on.
  }
  if (!poll_.empty() && has_live_majority(replica_.log.members()) &&
      agreed_by_majority(durable) >= awaited_.index) {
    poll_ = {};
  }

  confirmed_beat_ = agreed([](const Peer& peer) { return peer.beat; });
  for (; !reads_.empty() && reads_.front().beat <= confirmed_beat_; reads_.pop_front()) {
    if (reads_.front().reply.index > replica_.commit) break;
    replica_.send(reads_.front().from, reads_.front().reply);
  }
}

// A node whose links come and go may answer every poll, and never store an entry in time. The poll
// goes on without it as it would have without its vote. If a slow disk is needed for a majority
// that counts, nobody can be welcomed, so a poll begins here.
void Leader::watch_laggards() {
  const auto keeps_up = [this](NodeId id) {
    const Peer& peer = peers_.at(id);
    return peer.durable >= awaited_.index && peer.beat >= awaited_.beat;
  };
  if (replica_.commit >= awaited_.index && poll_.all(keeps_up)) {
    awaited_ = {replica_.log.last().index, beat_, replica_.now};
  } else if (replica_.now >= awaited_.since + timing_.patience) {
    if (Poll poll = poll_of(keeps_up); poll.suffices()) poll_ = std::move(poll);
  }
}

void Leader::replicate(bool heartbeat) {
  for (auto& [id, peer] : peers_) {
    if (id == replica_.self || !(heartbeat || is_responsive(peer))) continue;
    std::optional<Append> append = peer.feed.next(replica_, heartbeat);
    if (!append) continue;
    append->beat = beat_;
    if (peer.boot && !peer.counts) append->welcome = {*peer.boot, peer.welcome};
    replica_.send(id, *std::move(append));
  }
}

void Leader::send_snapshots() {
  size_t in_flight = 0;
  std::vector<NodeId> waiting;
  for (const auto& [id, peer] : peers_) {
    if (!peer.feed.needs_snapshot() || !is_responsive(peer)) continue;
    if (peer.snapshot_deadline > replica_.now) {
      ++in_flight;
    } else {
      waiting.push_back(id);
    }
  }
  // Those who have had no turn come before those whose snapshot was lost.
  std::ranges::sort(waiting, {}, [this](NodeId id) { return peers_[id].snapshot_deadline; });
  const Snapshot& snapshot = *replica_.log.snapshot();
  for (const NodeId id : waiting) {
    if (in_flight++ >= kMaxSnapshotsInFlight) return;
    peers_[id].snapshot_deadline =
        replica_.now + timing_.longest_election_timeout() +
        from_seconds(snapshot.state.size() / kSlowestSnapshotBytesPerSecond);
    replica_.send(id, Install{replica_.term, snapshot});
  }
}

}  // namespace tidecp::consensus

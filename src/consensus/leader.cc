#include "consensus/leader.h"

#include <algorithm>

#include "base/protocol.h"

namespace tidecp::consensus {
namespace {

constexpr size_t kMaxUncommittedBytes = 16 << 20;
constexpr size_t kMaxReads = 8 * kMaxNodes;
constexpr Duration kPromptEcho = 7ms;
constexpr int kPatiencesToSeat = 4;
constexpr size_t kMaxSnapshotsInFlight = 4;
constexpr double kSlowestSnapshotBytesPerSecond = 1e6;

// Whether most of the former addresses are left free, so that a cluster could still run there.
bool has_left_its_place(const Members& before, const Members& after) {
  const size_t left = std::ranges::count_if(before, [&](const Member& one) {
    return !one.address.empty() && std::ranges::count(after, one.address, &Member::address) == 0;
  });
  return 2 * left > before.size();
}

}  // namespace

Leader::Leader(Replica& replica)
    : replica_(replica),
      timing_(replica.timing()),
      elected_at_(replica.now),
      mandate_(std::exchange(replica.mandate, std::nullopt)),
      first_index_(replica.log.last().index + 1),
      beat_at_(replica.now - timing_.heartbeat),
      heartbeat_at_(beat_at_) {
  replica_.shortfall.reset();
  add_peers();
  hear_self();
  const bool resumes = mandate_ && mandate_->record;
  if (resumes) append(*mandate_->record);
  const Members before = replica_.log.members();
  // This also puts the founders into the log, so that later nodes need no other source for them.
  if (mandate_ || seats_due_) grant_seats(mandate_.value_or(Mandate()));
  if (replica_.log.cluster() == 0 || resumes) {
    const bool is_copy = resumes && has_left_its_place(before, replica_.log.members());
    append(Founding{is_copy ? (replica_.random() | 1) << 1 : replica_.random() | 1});
  }
  if (replica_.log.last().index < first_index_) append(Noop{});
  first_index_ = replica_.log.last().index;
}

void Leader::receive(NodeId from, const Ack& ack) {
  const auto found = peers_.find(from);
  const Index last = replica_.log.last().index;
  if (found == peers_.end() || ack.durable > ack.matched) return;
  // A follower can be ahead of its leader, or have other entries from it, only if that was restored
  // with its memory.
  if (ack.matched > last || ack.beat > beat_ ||
      ack.trail.contradicts(replica_.log.trail_to(ack.matched))) {
    done_ = true;
    return;
  }
  Peer& peer = found->second;
  const bool other_boot = peer.voice && peer.voice->boot != ack.voice.boot;
  if (other_boot && ack.beat < peer.beat) return;  // From an earlier boot.
  hear(from, peer, ack.voice, ack.caught_up, ack.address.value);
  peer.durable = std::max(peer.durable, ack.durable);
  peer.beat = std::max(peer.beat, ack.beat);
  peer.feed.receive(ack, replica_.log);
  if (!peer.feed.needs_snapshot()) peer.snapshot_deadline = {};
}

void Leader::hear_self() {
  const auto own = peers_.find(replica_.self);
  if (own == peers_.end()) return;
  hear(replica_.self, own->second, replica_.voice(), replica_.caught_up(),
       replica_.address_to_tell());
}

void Leader::hear(NodeId id, Peer& peer, const Voice& voice, bool caught_up,
                  const std::string& address) {
  if (!peer.voice || peer.voice->boot != voice.boot) {
    if (mandate_ && mandate_->is_outlived_by(id, voice.boot)) {
      mandate_.reset();
      done_ = true;  // Or it might add records to a founding that has to be done again.
    }
    // What an earlier boot stored may be gone.
    peer = {.feed = peer.feed, .voice = voice, .welcome = replica_.log.last().index + 1};
    if (!caught_up) newest_welcome_ = peer.welcome;
  }
  // Within a boot the voice only improves, but acks may come out of order.
  const auto rank = [](const Voice& one) { return std::pair(one.soundness, one.incarnation); };
  if (rank(voice) > rank(*peer.voice)) peer.voice = voice;
  peer.heard = replica_.now;
  peer.caught_up = peer.caught_up || caught_up;
  // A machine that has been replaced must not draw the seat back to its address.
  if (const Member* member = find_member(replica_.log.members(), id);
      !address.empty() && member != nullptr && voice.incarnation >= member->incarnation) {
    peer.address = address;
  }
  if (needs_seat(id, peer)) {
    seats_due_ = true;
    fresh_beat_ = beat_ + 1;
  }
}

void Leader::receive(NodeId from, const ReadRequest& request) {
  if (std::exchange(last_reader_, from) != from) readers_alternated_at_ = replica_.now;
  wanted_beat_ = beat_ + 1;
  receive(from, PatientRead{request});
}

void Leader::receive(NodeId from, const PatientRead& read) {
  if (reads_.size() >= kMaxReads) return;
  reads_.push_back({from, {read.request, std::max(replica_.commit, first_index_)}, beat_ + 1});
}

bool Leader::step() {
  const Log& log = replica_.log;
  const Time now = replica_.now;
  if (done_) return false;
  advance();
  replica_.has_own_tail = replica_.has_own_tail || established();
  has_seated_voters_ = has_seated_voters_ || !awaits_seats();
  const bool beats = now >= wake_at();
  const bool heartbeat =
      beats && (now >= heartbeat_at_ + timing_.heartbeat || confirmed_beat_ < beat_);
  if (beats) {
    ++beat_;
    beat_at_ = now;
    if (heartbeat) std::tie(heartbeat_, heartbeat_at_) = std::pair(beat_, now);
    advance();  // This node may be a quorum by itself.
  }
  if (seats_due_ && (heartbeat || replica_.commit >= log.members_index())) grant_seats();
  if (heartbeat && established() && replica_.commit >= log.members_index() &&
      std::ranges::any_of(log.members(), [this](const Member& one) { return has_moved(one); })) {
    grant_seats();
  }
  // Any new entry serves as a welcome, so nodes that start together share one.
  if (newest_welcome_ > log.last().index && (heartbeat || replica_.commit == log.last().index)) {
    append(Noop{});
  }
  replicate(beats, heartbeat);
  send_snapshots();
  if (done_) return false;

  // Those who leave are fed until they have been told that their removal is committed.
  if (replica_.commit >= std::max(log.members_index(), first_index_)) {
    if (!is_voter(log.members(), replica_.self) && !mandate_) return false;
    if (peers_.size() > log.members().size()) {
      std::erase_if(peers_,
                    [&](const auto& peer) { return !find_member(log.members(), peer.first); });
    }
  }
  if (!heartbeat || now < elected_at_ + timing_.longest_election_timeout()) return true;
  return !replica_.disk_lags() && keeps_its_quorum();
}

// A bare majority of sound voters may be split by the bad links, and then elects nobody.
bool Leader::awaits_seats() const {
  if (!established() || agreed([](const Peer&) { return 1; }, kOnlySound) == 0) return true;
  return replica_.now < elected_at_ + kPatiencesToSeat * timing_.patience &&
         std::ranges::any_of(
             replica_.log.members(),
             [this](const Member& member) {
               const Peer& peer = peers_.at(member.id);
               return member.voter && peer.voice && peer.voice->as(member) != Soundness::kSound &&
                      replica_.now < peer.heard + timing_.patience;
             });
}

// While seats await every voter, one bad link must not cost the election, which needed them all
// too. A leader that is not sound yet bears with stalls on all its links: its entries have made its
// log the best, so it would only be elected again.
bool Leader::keeps_its_quorum() const {
  if (agreed([this](const Peer& peer) { return is_responsive(peer); }, 0) > 0) return true;
  const bool is_patient = replica_.soundness != Soundness::kSound || established();
  const size_t responsive =
      std::ranges::count_if(replica_.log.members(), [&](const Member& member) {
        if (!member.voter) return false;
        const Peer& peer = peers_.at(member.id);
        return is_responsive(peer) || (is_patient && replica_.now < peer.heard + timing_.patience);
      });
  return !has_seated_voters() && responsive > count_voters(replica_.log.members()) / 2 &&
         replica_.now < elected_at_ + kPatiencesToSeat * timing_.patience;
}

Time Leader::wake_at() const {
  const Time due = heartbeat_at_ + timing_.heartbeat;
  const bool awaits_prompt = confirmed_beat_ < beat_ && beat_ != heartbeat_;
  if (!awaits_prompt && !read_needs_beat()) return due;
  // A beat is a message to and from a quorum. So while several nodes have readers, they share
  // beats.
  const bool is_shared = readers_alternated_at_ + timing_.shared_read_gap >= beat_at_;
  const Duration rest = is_shared ? timing_.shared_read_gap : awaits_prompt ? kPromptEcho : 0s;
  return std::min(due, beat_at_ + std::max(timing_.read_gap, rest));
}

bool Leader::read_needs_beat() const { return wanted_beat_ > beat_ && confirmed_beat_ == beat_; }

Index Leader::propose(Bytes record) {
  const Log& log = replica_.log;
  if (log.bytes_between(replica_.commit, log.last().index) > kMaxUncommittedBytes) {
    throw Error(Code::kBusy, "too many control records await a majority");
  }
  return append(std::move(record));
}

Index Leader::change_members(Members members) {
  const Members& current = replica_.log.members();
  if (replica_.log.members_index() > replica_.commit) {
    throw Error(Code::kBusy, "another change of members is under way");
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
  std::vector<NodeId> moved;
  for (Member& member : members) {
    const Member* before = find_member(current, member.id);
    const bool stays = before != nullptr && before->address == member.address;
    member.incarnation = stays ? before->incarnation : replica_.log.last().index + 1;
    if (!stays) moved.push_back(member.id);
  }
  if (!has_live_majority(members)) throw Error(Code::kBusy, "too few of those voters are up");
  for (const NodeId id : moved) {
    const auto peer = peers_.find(id);
    if (peer != peers_.end()) peer->second = {peer->second.feed, peer->second.heard};
  }
  const Index index = append(std::move(members));
  add_peers();
  return index;
}

Duration Leader::silence(NodeId node) const {
  const auto found = peers_.find(node);
  if (node == replica_.self) return {};
  return replica_.now - (found == peers_.end() ? elected_at_ : found->second.heard);
}

bool Leader::could_hand_over_to(NodeId node) const {
  const Index last = replica_.log.last().index;
  return established() && replica_.commit == last && node != replica_.self &&
         is_voter(replica_.log.members(), node) && is_caught_up(node) &&
         peers_.at(node).durable == last && silence(node) < timing_.resend();
}

bool Leader::is_caught_up(NodeId node) const {
  const auto found = peers_.find(node);
  const Member* member = find_member(replica_.log.members(), node);
  return found != peers_.end() && member != nullptr && found->second.caught_up &&
         found->second.voice->as(*member) == Soundness::kSound;
}

bool Leader::needs_seat(NodeId id, const Peer& peer) const {
  const Member* member = find_member(replica_.log.members(), id);
  return member != nullptr && peer.voice && peer.voice->as(*member) != Soundness::kSound &&
         peer.granted != member->incarnation;
}

bool Leader::has_moved(const Member& member) const {
  const std::string& told = peers_.at(member.id).address;
  return !told.empty() && told != member.address;
}

std::optional<Welcome> Leader::welcome_for(NodeId id, const Peer& peer) const {
  const Member* member = find_member(replica_.log.members(), id);
  if (member == nullptr || !peer.voice || needs_seat(id, peer)) return std::nullopt;
  if (peer.caught_up && peer.voice->as(*member) == Soundness::kSound) return std::nullopt;
  return Welcome{peer.voice->boot, peer.welcome, member->incarnation};
}

// A disk that is not sound may have a twin that is, such as a paused machine. So it comes back only
// as a new incarnation, by an entry that commits without that seat or by every voter. Any majority
// that the twin could join then holds the entry, and does not count it.
//
// The entry also has the new address of any member that has moved, or else a crash before its
// welcome would leave it looking like a machine that was replaced.
void Leader::grant_seats(const Mandate& mandate) {
  seats_due_ = false;
  newest_seats_ = replica_.log.last().index + 1;
  Members members = replica_.log.members();
  for (Member& member : members) {
    Peer& peer = peers_.at(member.id);
    if (needs_seat(member.id, peer)) {
      peer.granted = member.incarnation = peer.welcome = newest_seats_;
    } else if (std::ranges::binary_search(mandate.absent, member.id)) {
      member.incarnation = newest_seats_;
    }
    if (has_moved(member)) member.address = peer.address;
    if (const auto given = mandate.addresses.find(member.id); given != mandate.addresses.end()) {
      member.address = given->second;
    }
  }
  append(std::move(members));
}

uint64_t Leader::agreed(Measure value, uint64_t floor) const {
  return consensus::agreed(replica_.electorate(), mandate_, floor, [&](const Member& member) {
    const auto found = peers_.find(member.id);
    if (found == peers_.end()) return Say();
    return Say{value(found->second), found->second.voice.value_or(Voice()).as(member)};
  });
}

bool Leader::is_responsive(const Peer& peer) const {
  return replica_.now < peer.heard + timing_.longest_election_timeout();
}

bool Leader::has_live_majority(const Members& members) const {
  const size_t live = std::ranges::count_if(members, [this](const Member& member) {
    if (!member.voter || !is_caught_up(member.id)) return false;
    const Peer& peer = peers_.at(member.id);
    return peer.voice->as(member) == Soundness::kSound && is_responsive(peer);
  });
  return live > count_voters(members) / 2;
}

Index Leader::append(Entry::Payload payload) {
  replica_.log.append({replica_.term, std::move(payload)});
  return replica_.log.last().index;
}

void Leader::add_peers() {
  const Electorate electorate = replica_.electorate();
  for (const Members* members : {&electorate.members, &electorate.widest()}) {
    for (const Member& member : *members) {
      peers_.try_emplace(member.id, Peer{Feed(replica_.log.last().index), replica_.now});
    }
  }
  timing_ = replica_.timing();
}

// A leader that removes itself may be stopped once that commits, before the others have heard so.
// If they are no majority of the old members, they could then never elect another.
bool Leader::needs_heir_to_commit() const {
  const Electorate electorate = replica_.electorate();
  return electorate.before != nullptr && !mandate_ &&
         !is_voter(electorate.members, replica_.self) &&
         2 * count_voters(electorate.members) <= count_voters(*electorate.before);
}

void Leader::advance() {
  hear_self();
  const auto own = peers_.find(replica_.self);
  if (own != peers_.end()) {
    own->second.durable = replica_.log.durable();
    own->second.beat = beat_;
  }
  // Copies of an older term's entry prove nothing: a later leader may still replace it.
  const auto durable = [](const Peer& peer) { return peer.durable; };
  const bool is_settled = replica_.commit == replica_.log.last().index && !needs_heir_to_commit();
  const Index stored =
      is_settled ? replica_.commit : agreed(durable, seats_due_ ? kOnlySound : newest_seats_);
  if (needs_heir_to_commit()) {
    done_ = done_ || stored == replica_.log.last().index;
  } else if (stored >= first_index_) {
    replica_.commit = std::max(replica_.commit, stored);
  }
  if (own != peers_.end()) {
    if (const auto welcome = welcome_for(replica_.self, own->second)) replica_.heed(*welcome);
  }
  if (mandate_ && agreed(durable, kOnlySound) >= first_index_) mandate_.reset();

  if (confirmed_beat_ < beat_)
    confirmed_beat_ = agreed([](const Peer& peer) { return peer.beat; }, fresh_beat_);
  if (confirmed_beat_ >= heartbeat_ && std::exchange(prompt_as_of_, heartbeat_) != heartbeat_) {
    for (auto& [id, peer] : peers_) peer.is_prompt = peer.beat >= heartbeat_;
  }
  for (; !reads_.empty() && reads_.front().beat <= confirmed_beat_; reads_.pop_front()) {
    if (reads_.front().reply.index > replica_.commit) break;
    replica_.send(reads_.front().from, reads_.front().reply);
  }
}

void Leader::replicate(bool beats, bool heartbeat) {
  // The first commit may await every voter, over links that lose most messages.
  const bool repeats = !established() && replica_.soundness != Soundness::kSound;
  Feed::Copies copies;
  for (auto& [id, peer] : peers_) {
    if (id == replica_.self || !(heartbeat || is_responsive(peer))) continue;
    const bool wants_echo = heartbeat || (beats && peer.is_prompt);
    std::optional<Append> append = peer.feed.next(replica_, wants_echo, repeats, copies);
    if (!append) continue;
    append->beat = beat_;
    append->welcome = welcome_for(id, peer);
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

#include "consensus/raft.h"

#include <algorithm>

namespace tidecp::consensus {
namespace {

void move_all(std::vector<Envelope>& from, std::vector<Envelope>& to) {
  std::ranges::move(from, std::back_inserter(to));
  from.clear();
}

}  // namespace

Raft::Raft(NodeId self, BootId boot, const Write& stored, Members founders, Time now)
    : replica_{.self = self,
               .boot = boot,
               .term = stored.update.term,
               .log = Log(stored, std::move(founders)),
               .badge = stored.update.badge,
               .soundness = stored.update.soundness,
               .now = now},
      written_term_(replica_.term),
      written_badge_(replica_.badge),
      written_soundness_(replica_.soundness) {
  const Log& log = replica_.log;
  replica_.commit = std::clamp(stored.update.commit, log.base().index, log.last().index);
  durable_commit_ = replica_.commit;
  // Long enough for a node that started two seconds later to stand, and so be heard.
  const Timing timing = replica_.timing();
  replica_.listen_until = now + 3 * timing.timeout;
  postpone_election();
  if (replica_.soundness != Soundness::kSound) election_at_ -= timing.leader_memory();
}

void Raft::receive(NodeId from, Message message) {
  std::visit([&](auto& chosen) { handle(from, std::move(chosen)); }, message);
}

std::vector<Envelope> Raft::step() {
  if (trust_ == Trust::kListening && replica_.now >= replica_.listen_until)
    trust_ = Trust::kGranted;
  if (auto* follower = std::get_if<Follower>(&role_)) follower->step();
  step_election();
  if (Leader* leader = leading(); leader != nullptr && !leader->step()) stand_back();
  replica_.update_cluster();
  barriers_.step(leader());
  if (!has_write() && !writing_) move_all(replica_.held, replica_.outbox);
  return std::exchange(replica_.outbox, {});
}

Time Raft::wake_at() const {
  Time wake = std::min(barriers_.wake_at(), replica_.now + replica_.timing().heartbeat);
  if (const auto* leader = std::get_if<Leader>(&role_)) return std::min(wake, leader->wake_at());
  return election_at_ > replica_.now ? std::min(wake, election_at_) : wake;
}

bool Raft::has_write() const {
  // A restart that forgot the commit of a change of voters would await one that has been removed.
  const Index members_index = replica_.log.members_index();
  if (written_commit_ < members_index && members_index <= replica_.commit) return true;
  return replica_.term != written_term_ || replica_.badge != written_badge_ ||
         soundness_to_write() != written_soundness_ || replica_.log.has_unwritten();
}

bool Raft::could_forget_a_change() const {
  const Log& log = replica_.log;
  // What a node that has left knows is of no use to the others.
  if (find_member(log.members(), replica_.self) == nullptr) return true;
  return log.members_index() <= replica_.commit &&
         log.electorate(std::max(durable_commit_, log.base().index)).before != nullptr;
}

Soundness Raft::soundness_to_write() const {
  return replica_.welcomed || trust_ == Trust::kGranted ? Soundness::kSound : replica_.soundness;
}

Write Raft::take_write() {
  check(!std::exchange(writing_, true), "one write at a time");
  move_all(replica_.held, after_write_);
  written_term_ = replica_.term;
  Write write = replica_.log.take_write(replica_.term);
  // With the commit index stored, no restart makes this node give up an entry to another history.
  write.update.commit = written_commit_ = replica_.commit;
  write.update.badge = written_badge_ = replica_.badge;
  write.update.soundness = written_soundness_ = soundness_to_write();
  return write;
}

void Raft::finish_write() {
  writing_ = false;
  replica_.log.finish_write();
  replica_.soundness = written_soundness_;
  durable_commit_ = written_commit_;
  move_all(after_write_, replica_.outbox);
}

void Raft::compact(Index index, Bytes state) {
  Log& log = replica_.log;
  if (index <= log.snapshot()->last.index) return;
  log.adopt(log.snapshot_at(index, std::move(state)));
}

void Raft::set_mandate(std::optional<Mandate> mandate) {
  if (!mandate && !replica_.mandate) return;
  replica_.mandate = std::move(mandate);
  stand_back();
}

bool Raft::abdicate(NodeId heir) {
  if (!leading() || !leading()->could_hand_over_to(heir)) return false;
  replica_.send(heir, Abdication{replica_.term});
  stand_back();
  return true;
}

// A later term deposes the leader. The canvass tells the other followers, as after an abdication.
void Raft::usurp() {
  const std::optional<NodeId> deposed = leader();
  if (!deposed || !note_abdication(replica_.term)) return;
  replica_.send(*deposed, Vote{.term = replica_.term + 1});
  role_.emplace<Campaign>(replica_);
}

// Unlike an abdication, this binds nobody else. If it is wrong, the others refuse the canvass.
void Raft::give_up_on_leader() {
  const Timing timing = replica_.timing();
  leader_heard_ = replica_.now - timing.leader_memory();
  const Duration turn = timing.election_timeout(replica_.random()) - timing.timeout;
  election_at_ = std::min(election_at_, replica_.now + timing.heartbeat / 2 + turn);
}

// The leader's few neighbours stand in turn, long before the others would.
void Raft::note_silent_leader(size_t turn) {
  if (!leader() || leading() || leader_silence() < Timing::kPulselessSilence) return;
  replica_.silent = replica_.term;
  give_up_on_leader();
  election_at_ = std::min(election_at_, replica_.now + replica_.timing().heartbeat * int(turn));
}

std::optional<NodeId> Raft::leader() const {
  if (std::holds_alternative<Leader>(role_)) return replica_.self;
  const auto* follower = std::get_if<Follower>(&role_);
  if (!follower || replica_.now >= leader_heard_ + replica_.timing().leader_memory()) return {};
  return follower->leader();
}

void Raft::handle(NodeId from, const Canvass& canvass) {
  note_abdication(canvass.abdicated);
  if (canvass.silent.value == replica_.term && leader() && !leading() &&
      leader_silence() > Timing::kSecondedSilence) {
    give_up_on_leader();
  }
  const EntryId last = replica_.log.last();
  hear_stranger({from, canvass.last});
  const bool acceptable = !leader() && canvass.last >= last;
  const std::optional<Stranger>& stranger = replica_.stranger;
  const bool outdone = acceptable && stranger && canvass.last < stranger->last;
  const bool willing = acceptable && !outdone;
  if (!leader() && canvass.last < last) drafted_ = true;
  // A long canvass asks again. To make way each time would favour the node with the worst links.
  if (willing && from != replica_.self &&
      std::exchange(made_way_for_[from], canvass.campaign) != canvass.campaign) {
    if (canvass.shortfall) replica_.shortfall = canvass.shortfall;
    // Making way keeps a thousand nodes from all asking each other.
    auto* campaign = std::get_if<Campaign>(&role_);
    if (campaign == nullptr) {
      make_way();
    } else if (campaign->yields_to(from, canvass)) {
      stand_back();
    }
  }
  replica_.send(from, Opinion{canvass.campaign,
                              replica_.term,
                              willing,
                              replica_.voice(),
                              {outdone ? stranger : std::nullopt}});
}

void Raft::handle(NodeId from, const Opinion& opinion) {
  if (opinion.but_for.value) note_stranger(*opinion.but_for.value);
  if (auto* campaign = std::get_if<Campaign>(&role_)) campaign->receive(from, opinion);
}

void Raft::handle(NodeId from, const VoteRequest& request) {
  const auto* campaign = std::get_if<Campaign>(&role_);
  const bool own =
      from == replica_.self && campaign && campaign->voting() && request.term == replica_.term;
  const bool fresh = own || request.term > replica_.term;
  observe(request.term);
  if (fresh && request.last >= replica_.log.last()) vote_ = {request.term, from};
  const bool granted = vote_ == std::pair(replica_.term, from) && request.term == replica_.term;
  if (granted && !own) postpone_election();
  // Rivals with mandates would otherwise depose each other for ever. A mandate that comes just
  // after the vote rests too, or it would depose the winner, whose log is by then the best.
  if (granted && !own && fresh) mandate_rests_until_ = election_at_;
  replica_.send_when_durable(from, Vote{replica_.term, granted, replica_.voice()});
}

void Raft::handle(NodeId from, const Vote& vote) {
  observe(vote.term);
  if (auto* campaign = std::get_if<Campaign>(&role_)) campaign->receive(from, vote);
}

void Raft::handle(NodeId from, Append append) {
  if (!is_well_formed(*append.entries)) return;
  Follower* follower = follow(from, append.term);
  if (follower == nullptr) return;
  follower->shows_forgetting(append) ? usurp() : follower->receive(std::move(append));
}

void Raft::handle(NodeId from, Install install) {
  if (!is_well_formed(install.snapshot.members)) return;
  if (Follower* follower = follow(from, install.term)) follower->receive(std::move(install));
}

void Raft::handle(NodeId from, const Ack& ack) {
  observe(ack.term);
  if (leading() && ack.term == replica_.term) leading()->receive(from, ack);
}

void Raft::handle(NodeId from, const ReadRequest& request) {
  if (leading()) leading()->receive(from, request);
}

void Raft::handle(NodeId from, const PatientRead& read) {
  if (leading()) leading()->receive(from, read);
}

void Raft::handle(NodeId /*from*/, const ReadReply& reply) { barriers_.receive(reply); }

// The election is an ordinary one. It only need not wait for the old leader to be missed.
void Raft::handle(NodeId /*from*/, const Abdication& abdication) {
  if (note_abdication(abdication.term)) role_.emplace<Campaign>(replica_);
}

// Returns whether that ended this node's following.
bool Raft::note_abdication(Term term) {
  if (term != replica_.term || !std::holds_alternative<Follower>(role_)) return false;
  replica_.abdicated = term;
  stand_back();
  return true;
}

void Raft::observe(Term term) {
  if (term <= replica_.term) return;
  replica_.term = term;
  stand_back();
}

Follower* Raft::follow(NodeId from, Term term) {
  if (term < replica_.term) {
    replica_.send(from, Vote{.term = replica_.term});  // Deposes the sender.
    return nullptr;
  }
  if (term == replica_.abdicated) return nullptr;  // The message was overtaken.
  observe(term);
  if (!std::holds_alternative<Follower>(role_)) role_.emplace<Follower>(replica_, from);
  leader_heard_ = replica_.now;
  replica_.silent = 0;
  hear_stranger({from, {term, 0}});
  replica_.mandate.reset();
  replica_.shortfall.reset();
  drafted_ = false;
  postpone_election();
  return &std::get<Follower>(role_);
}

// A better log outside the voters that this disk names may mean that the cluster has outgrown it.
// Until it is sound again, this node backs no worse one. Returns whether `caller` has such a log.
bool Raft::note_stranger(const Stranger& caller) {
  if (soundness_to_write() == Soundness::kSound || caller.last <= replica_.log.last() ||
      is_voter(replica_.log.members(), caller.node)) {
    return false;
  }
  trust_ = Trust::kNone;
  if (!replica_.stranger || caller.last > replica_.stranger->last) replica_.stranger = caller;
  return true;
}

void Raft::hear_stranger(const Stranger& caller) {
  if (note_stranger(caller))
    replica_.stranger_calls_until = replica_.now + replica_.timing().patience;
}

void Raft::stand_back() {
  role_.emplace<Idle>();
  // If this node was restored with its memory, others may hold different entries under the ids of
  // its own last ones. No commit has counted its copies of those, so it drops them before it
  // follows another leader or is elected again.
  if (std::exchange(replica_.has_own_tail, false)) replica_.log.truncate(replica_.commit + 1);
  postpone_election();
}

void Raft::postpone_election() {
  const Timing timing = replica_.timing();
  const uint64_t random = replica_.random();
  election_at_ = replica_.now + timing.election_timeout(random);
  stand_by_ = election_at_ + timing.deference(random);
}

// A rival that hears nobody canvasses for ever, so a node makes way only for so long.
void Raft::make_way() {
  const Time postponed = replica_.now + replica_.timing().election_timeout(replica_.random());
  election_at_ = std::max(election_at_, std::min(postponed, stand_by_));
}

void Raft::step_election() {
  if (leading()) return;
  auto* campaign = std::get_if<Campaign>(&role_);
  if (campaign != nullptr) {
    campaign->step();
    if (campaign->won()) {
      role_.emplace<Leader>(replica_);
      return;
    }
    if (!campaign->expired()) return;
    replica_.shortfall = campaign->shortfall();
  }
  if (replica_.mandate && campaign == nullptr && replica_.now < mandate_rests_until_) return;
  if (!replica_.mandate) {
    const Time stand_at = election_at_ + (reluctant_ ? 2 : 0) * replica_.timing().timeout;
    if (campaign == nullptr && replica_.now < stand_at) return;
    // A node that is no voter in its own log may be one in another's, and block it unless it
    // stands. An empty node never does, so that it founds nothing by itself.
    const bool needed =
        std::exchange(drafted_, false) || is_voter(replica_.log.members(), replica_.self);
    const bool rests = campaign != nullptr && (reluctant_ || campaign->owes_a_rest());
    if (!needed || rests || replica_.log.last().index == 0) return stand_back();
  }
  role_.emplace<Campaign>(replica_);
}

}  // namespace tidecp::consensus

#include "consensus/raft.h"

#include <algorithm>

#include "consensus/tail.h"

namespace tidecp::consensus {
namespace {

constexpr uint64_t kNoCampaign = 0;

void move_all(std::vector<Envelope>& from, std::vector<Envelope>& to) {
  std::ranges::move(from, std::back_inserter(to));
  from.clear();
}

}  // namespace

Raft::Raft(NodeId self, BootId boot, Write stored, Members founders, Time now)
    : replica_{.self = self,
               .boot = boot,
               .term = stored.update.term,
               .log = Log(std::move(stored), std::move(founders)),
               .now = now},
      first_term_(replica_.term),
      booted_(now),
      written_term_(replica_.term) {
  replica_.commit = replica_.log.base().index;
  replica_.doubts_disk = replica_.log.last().index == 0;
  postpone_election();
  postpone_speech();
  // By then some node of a much larger cluster would have stood too.
  replica_.listen_until = now + 2 * replica_.timing().timeout;
}

void Raft::receive(NodeId from, Message message) {
  std::visit([&](auto& chosen) { handle(from, std::move(chosen)); }, message);
}

std::vector<Envelope> Raft::step() {
  if (auto* follower = std::get_if<Follower>(&role_)) follower->step();
  step_election();
  step_speech();
  if (Leader* leader = leading(); leader != nullptr && !leader->step()) stand_back();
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
  return replica_.term != written_term_ || replica_.log.has_unwritten();
}

Write Raft::take_write() {
  check(!std::exchange(writing_, true), "one write at a time");
  move_all(replica_.held, after_write_);
  written_term_ = replica_.term;
  return replica_.log.take_write(replica_.term);
}

void Raft::finish_write() {
  writing_ = false;
  replica_.log.finish_write();
  move_all(after_write_, replica_.outbox);
}

void Raft::compact(Index index, Bytes state) {
  Log& log = replica_.log;
  if (index <= log.snapshot()->last.index) return;
  log.adopt({log.id_at(index), log.members_at(index), std::move(state)});
}

std::optional<NodeId> Raft::leader() const {
  if (std::holds_alternative<Leader>(role_)) return replica_.self;
  const auto* follower = std::get_if<Follower>(&role_);
  if (!follower || replica_.now >= leader_heard_ + replica_.timing().leader_memory()) return {};
  return follower->leader();
}

void Raft::handle(NodeId from, const Canvass& canvass) {
  const EntryId last = replica_.log.last();
  if (canvass.last > last && may_be_outgrown_by(from)) ask_stranger(from);
  if (canvass.campaign == kNoCampaign) return hear_speech(from, canvass.last);
  const bool willing = !leader() && turns_.allows(from, canvass);
  const bool granted = willing && canvass.last >= last;
  if (!leader() && canvass.last < last) drafted_ = true;
  if (granted && canvass.polling) turns_.note_poll(from, canvass.campaign);
  if (granted && from != replica_.self) {
    // Making way keeps a thousand nodes from all asking each other.
    const auto* campaign = std::get_if<Campaign>(&role_);
    if (campaign == nullptr) {
      canvass.polling ? postpone_election() : make_way();
    } else if (campaign->yields_to(from, canvass)) {
      stand_back();
    }
  }
  // A node that cannot write stays silent, or a poll would wait for its vote for ever.
  replica_.send_when_durable(from, Opinion{canvass.campaign, replica_.term, willing,
                                           replica_.abstaining, replica_.shows_damage(), last});
}

void Raft::handle(NodeId from, const Opinion& opinion) {
  // Every holder is asked, since any f of them may fail to send their log.
  if (opinion.campaign == kNoCampaign && opinion.last > replica_.log.last()) {
    seeks_log_ = true;
    replica_.send(from, TailRequest{replica_.log.last(), replica_.commit});
  }
  if (auto* campaign = std::get_if<Campaign>(&role_)) campaign->receive(from, opinion);
}

void Raft::handle(NodeId from, const VoteRequest& request) {
  // It cannot vote in the term that it started with, but to say no would end a poll.
  if (request.term == first_term_ && request.last >= replica_.log.last()) return;
  // A poll may have been answered long ago. This node must first have had time to fetch a log.
  const Time ready = std::max(booted_, leader_heard_) + replica_.timing().patience * 3 / 4;
  if (request.leaves_out && from != replica_.self && replica_.now < ready) return;
  const auto* campaign = std::get_if<Campaign>(&role_);
  const bool own =
      from == replica_.self && campaign && campaign->voting() && request.term == replica_.term;
  const bool fresh = own || request.term > replica_.term;
  observe(request.term);
  if (fresh && request.last >= replica_.log.last()) {
    vote_ = {request.term, from};
    voted_last_ = request.last;
  }
  const bool granted = vote_ == std::pair(replica_.term, from) && request.term == replica_.term;
  if (granted && !own) postpone_election();
  if (granted && request.poll) turns_.note_poll(from, *request.poll);
  if (granted && request.founding) replica_.doubts_disk = false;  // There was nothing to lose.
  replica_.send_when_durable(from, Vote{replica_.term, granted, replica_.abstaining,
                                        replica_.shows_damage(), request.asked});
}

void Raft::handle(NodeId from, const Vote& vote) {
  observe(vote.term);
  if (auto* campaign = std::get_if<Campaign>(&role_)) campaign->receive(from, vote);
}

// A stranger gets nothing, or a founder that began a second history could replace the first.
void Raft::handle(NodeId from, const TailRequest& request) {
  if (find_member(replica_.log.members(), from) == nullptr) return;
  if (auto tail = tail_of(replica_.log, request)) replica_.send(from, *std::move(tail));
}

void Raft::handle(NodeId /*from*/, Tail tail) {
  const auto* campaign = std::get_if<Campaign>(&role_);
  if (leader() || (campaign != nullptr && campaign->voting()) || !improves(tail, replica_)) return;
  const Members before = replica_.log.members();
  // A vote may yet become a poll, so one for a worse log is withdrawn by leaving its term.
  if (vote_ && vote_->first == replica_.term && voted_last_ < tail.last() &&
      tail.last().term < replica_.term) {
    ++replica_.term;
  }
  replica_.term = std::max(replica_.term, tail.last().term);
  adopt(std::move(tail), replica_);
  if (campaign == nullptr || replica_.log.members() != before) stand_back();
  if (seeks_log_) speak();
}

void Raft::handle(NodeId from, Append append) {
  if (!is_well_formed(append.entries)) return;
  if (Follower* follower = follow(from, append.term)) follower->receive(std::move(append));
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

void Raft::handle(NodeId /*from*/, const ReadReply& reply) { barriers_.receive(reply); }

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
  observe(term);
  if (!std::holds_alternative<Follower>(role_)) role_.emplace<Follower>(replica_, from);
  leader_heard_ = replica_.now;
  turns_.note_leader();
  if (may_be_outgrown_by(from)) replica_.listen_until = replica_.now + replica_.timing().patience;
  drafted_ = false;
  postpone_election();
  return &std::get<Follower>(role_);
}

// If this node leads or has a better log, the cluster may have outgrown the disk. A poll of the few
// voters that the disk names would begin a second history, so it is waited for like one of them.
bool Raft::may_be_outgrown_by(NodeId node) const {
  const Members& members = replica_.log.members();
  return replica_.abstaining && is_voter(members, replica_.self) && !is_voter(members, node);
}

// One that hears nobody canvasses for ever, so it is waited for once, if a fault is to be borne.
void Raft::ask_stranger(NodeId stranger) {
  replica_.send(stranger, TailRequest{replica_.log.last(), replica_.commit});
  const bool bears_faults = largest_minority(count_voters(replica_.log.members())) > 0;
  if (std::exchange(asked_stranger_, true) && bears_faults) return;
  replica_.listen_until = replica_.now + replica_.timing().patience;
}

// The candidate of a poll may itself have bad links, and take a sound holder of a better log for
// silent. So voters without a leader pass on the best log, and the poll must then take it too. Each
// has its own timer, which no message puts off. An ordinary election is over before they begin.
void Raft::step_speech() {
  if (replica_.now < speak_at_) return;
  postpone_speech();
  if (leader() || !is_voter(replica_.log.members(), replica_.self)) return;
  const bool overdue = replica_.now >= leader_heard_ + 2 * replica_.timing().timeout;
  if ((replica_.abstaining || overdue) && replica_.log.has_records()) speak();
}

// A few of any number of nodes speak per timeout.
void Raft::postpone_speech() {
  const Timing timing = replica_.timing();
  speak_at_ = replica_.now + timing.timeout + timing.deference(replica_.random()) / 2;
}

void Raft::hear_speech(NodeId from, EntryId theirs) {
  const EntryId last = replica_.log.last();
  if (theirs > last && !leader()) replica_.send(from, TailRequest{last, replica_.commit});
  if (theirs < last) replica_.send(from, Opinion{.campaign = kNoCampaign, .last = last});
}

// Tells all voters of this log. If an answer names a better one, this node fetches it and speaks
// again. So one sound speaker links every sound holder to every sound voter.
void Raft::speak() {
  seeks_log_ = false;
  for (const Member& member : replica_.log.members()) {
    if (member.voter) replica_.send(member.id, Canvass{kNoCampaign, replica_.log.last()});
  }
}

void Raft::stand_back() {
  role_.emplace<Idle>();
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
      Poll poll = campaign->poll();
      role_.emplace<Leader>(replica_, std::move(poll));
      return;
    }
  }
  const Time stand_at = election_at_ + (reluctant_ ? 2 : 0) * replica_.timing().timeout;
  if (campaign != nullptr ? !campaign->expired() : replica_.now < stand_at) return;
  if (campaign != nullptr && reluctant_) return stand_back();
  // A node that is no voter in its own log may be one in another's, and block it unless it stands.
  const Members& members = replica_.log.members();
  const bool drafted = std::exchange(drafted_, false) && count_voters(members) > 0;
  if (drafted || is_voter(members, replica_.self)) {
    // Rivals that ended their polls at the same moment would spoil each other's votes.
    Time& until = replica_.listen_until;
    if (replica_.now < until) until = std::max(until, replica_.now + replica_.timing().timeout);
    role_.emplace<Campaign>(replica_);
  } else {
    stand_back();
  }
}

}  // namespace tidecp::consensus

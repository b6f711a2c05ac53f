#include "consensus/campaign.h"

#include <algorithm>

namespace tidecp::consensus {
namespace {

constexpr Term kRandomBits = 0xffff;

// A resumed history skips this many elections, so that no log of an absent node is better than it.
constexpr Term kResumeLeap = (kRandomBits + 1) << 24;

// A term is a count followed by random bits. Rivals then stand in different terms and cannot split
// the vote, and a node that began a second history is found out and not silently merged.
Term term_after(Term term, uint64_t random) {
  return (term | kRandomBits) + 1 + (random & kRandomBits);
}

}  // namespace

Campaign::Campaign(Replica& replica)
    : replica_(replica),
      timing_(replica.timing()),
      majority_(count_voters(replica.log.members()) / 2 + 1),
      id_(replica.random()),
      deadline_(replica.now + timing_.election_timeout(replica.random())),
      asked_all_at_(replica.now),
      highest_term_(replica.term) {
  ask();
}

void Campaign::receive(NodeId from, const Opinion& opinion) {
  if (voting_ || opinion.campaign != id_ || !is_voter(replica_.electorate().widest(), from)) return;
  if (replica_.mandate && replica_.mandate->is_outlived_by(from, opinion.voice.boot)) return;
  highest_term_ = std::max(highest_term_, opinion.term);
  const std::optional<Stranger>& stranger = opinion.but_for.value;
  opinions_[from] = {opinion.willing || (stranger && may_disregard(*stranger)), opinion.voice};
}

// One that is a voter here speaks for itself: no quorum that is not sound does without it.
bool Campaign::may_disregard(const Stranger& stranger) const {
  return is_voter(replica_.electorate().widest(), stranger.node) ||
         (replica_.mandate && stranger.last <= replica_.mandate->overruled);
}

// The votes that are not sound must come from boots that were all alive when the vote began.
// Otherwise nodes that are rolled back and repaired one at a time could add up to every voter.
void Campaign::receive(NodeId from, const Vote& vote) {
  const Electorate electorate = replica_.electorate();
  if (!voting_ || vote.term != replica_.term || !is_voter(electorate.widest(), from)) return;
  const auto opinion = opinions_.find(from);
  const bool steady = opinion != opinions_.end() && opinion->second.voice.boot == vote.voice.boot;
  if (steady || vote.voice.as(*electorate.find(from)) == Soundness::kSound) {
    votes_.try_emplace(from, Answer{vote.granted, vote.voice});
  }
}

void Campaign::step() {
  if (!voting_ && has_quorum()) return start_vote();
  if ((voting_ || is_backed()) && replica_.now >= asked_at_ + timing_.resend()) ask();
}

// A vote is sent once it is on the disk. Standing again would only give a slow disk more to write.
// A canvass that is known to need every voter goes on too, or the answers of nodes with bad links
// would all have to come within one short try.
bool Campaign::expired() const {
  if (replica_.now < deadline_) return false;
  const bool hopeful = voting_ ? unopposed() : is_backed() && replica_.shortfall;
  return !hopeful || replica_.now >= deadline_ + timing_.patience;
}

// Where every voter is needed, the answers are slow to gather, and an equal rival may have worse
// links. So both go on, and the one that would have yielded rests afterwards.
bool Campaign::yields_to(NodeId rival, const Canvass& canvass) {
  const EntryId last = replica_.log.last();
  if (voting_ || replica_.mandate) return false;
  if (std::tuple(canvass.last, replica_.self) <= std::tuple(last, rival)) return false;
  owes_a_rest_ = canvass.last == last && replica_.shortfall && is_backed();
  return !owes_a_rest_;
}

std::optional<Shortfall> Campaign::shortfall() const {
  Shortfall sorted = sort_voters(replica_.electorate(), [this](NodeId id) {
    const auto opinion = opinions_.find(id);
    return opinion == opinions_.end() ? nullptr : &opinion->second.voice;
  });
  if (is_quorum(replica_.electorate(), sorted)) return std::nullopt;
  return sorted;
}

bool Campaign::has_quorum() const {
  if (answers().size() < majority_) return false;
  const auto say_of = [this](const Member& member) {
    const auto answer = answers().find(member.id);
    if (answer == answers().end()) return Say();
    return Say{answer->second.agrees, answer->second.voice.as(member)};
  };
  const uint64_t floor = replica_.now < replica_.listen_until ? kOnlySound : 0;
  return agreed(replica_.electorate(), replica_.mandate, floor, say_of) > 0;
}

bool Campaign::unopposed() const {
  return std::ranges::all_of(answers(), [](const auto& answer) { return answer.second.agrees; });
}

void Campaign::start_vote() {
  voting_ = true;
  const Term leap = replica_.mandate && replica_.mandate->record ? kResumeLeap : 0;
  replica_.term = term_after(std::max(highest_term_, replica_.term) + leap, replica_.random());
  deadline_ = replica_.now + timing_.election_timeout(replica_.random());
  ask();
}

void Campaign::ask() {
  asked_at_ = replica_.now;
  const EntryId last = replica_.log.last();
  // Those who have voted are asked again, which keeps them from standing too. So, in a long
  // canvass, are those who have answered: one may since have lost its disk, and be listening for
  // others.
  const bool asks_all = voting_ ? unopposed() : replica_.now >= asked_all_at_ + timing_.timeout;
  if (asks_all) asked_all_at_ = replica_.now;
  for (const Member& member : replica_.electorate().widest()) {
    if (!member.voter || (answers().contains(member.id) && !asks_all)) continue;
    if (voting_) {
      replica_.send(member.id, VoteRequest{replica_.term, last});
    } else {
      replica_.send(member.id,
                    Canvass{id_, last, replica_.shortfall, replica_.abdicated, {replica_.silent}});
    }
  }
}

}  // namespace tidecp::consensus

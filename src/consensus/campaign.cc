#include "consensus/campaign.h"

#include <algorithm>
#include <utility>

namespace tidecp::consensus {
namespace {

// A term is a count followed by random bits. Rivals then stand in different terms and cannot split
// the vote, and a node that began a second history is found out and not silently merged.
Term term_after(Term term, uint64_t random) {
  constexpr Term kRandomBits = 0xffff;
  return (term | kRandomBits) + 1 + (random & kRandomBits);
}

}  // namespace

Campaign::Campaign(Replica& replica)
    : replica_(replica),
      timing_(replica.timing()),
      voters_(count_voters(replica.log.members())),
      id_(replica.random()),
      deadline_(replica.now + timing_.election_timeout(replica.random())),
      highest_term_(replica.term),
      best_last_(replica.log.last()) {
  ask();
}

void Campaign::receive(NodeId from, const Opinion& opinion) {
  if (voting_ || opinion.campaign != id_ || !is_voter(replica_.log.members(), from)) return;
  highest_term_ = std::max(highest_term_, opinion.term);
  answers_[from] = {opinion.willing, opinion.abstaining, opinion.damaged, opinion.last};
  if (!opinion.willing || opinion.last <= best_last_) return;
  best_last_ = opinion.last;
  replica_.send(from, TailRequest{replica_.log.last(), replica_.commit});
}

void Campaign::receive(NodeId from, const Vote& vote) {
  if (!voting_ || vote.term != replica_.term || !is_voter(replica_.log.members(), from)) return;
  answers_.try_emplace(from, Answer{vote.granted, vote.abstaining, vote.damaged});
  Time& voted = answers_[from].voted;
  if (vote.granted) voted = std::max(voted, Time(Duration(vote.asked)));
}

void Campaign::step() {
  const Time now = replica_.now;
  if (!voting_ && has_majority()) return start_vote();
  if (polling() != was_polling_) {
    was_polling_ = polling();
    polling_since_ = polling_since_.value_or(now);
    const Time waited = was_polling_ ? std::max(now, *polling_since_ + timing_.patience) : now;
    deadline_ = waited + timing_.election_timeout(replica_.random());
  }
  if (was_polling_ && poll_is_complete()) {
    poll_ = poll_of_answers();
    return start_vote();
  }
  // A node with a slow disk may answer every canvass, and never vote in time. The vote is a poll as
  // well, even if the canvass found a majority that counts, and goes on without it on those terms.
  // Until a majority has voted, it may be this node that is cut off, so the wait begins only then.
  if (voting_ && !voted_since_ && answers_.size() >= majority()) {
    voted_since_ = now;
    deadline_ = std::max(deadline_, now + timing_.resend());
  }
  if (voted_since_ && now >= *voted_since_ + timing_.patience) {
    if (Poll voted = poll_of_answers(); voted.suffices()) poll_ = std::move(voted);
  }
  if ((voting_ || polling_since_) && now >= asked_at_ + timing_.resend()) ask();
}

bool Campaign::won() const {
  if (!voting_) return false;
  const auto voted = [this](NodeId id) { return is_fresh(id); };
  return has_majority() || (!poll_.empty() && unopposed() && poll_.all(voted));
}

// A vote is sent once it is on the disk. Standing again would only give a slow disk more to write.
bool Campaign::expired() const {
  if (replica_.now < deadline_) return false;
  return !voting_ || !unopposed() || replica_.now >= deadline_ + timing_.patience;
}

bool Campaign::yields_to(NodeId rival, const Canvass& canvass) const {
  // A faulty rival must not be able to spoil every poll, so one that can end yields to nobody.
  if (voting_ || has_hopeful_poll()) return false;
  return canvass.polling ||
         std::tuple(canvass.last, replica_.self) > std::tuple(replica_.log.last(), rival);
}

bool Campaign::agrees(const Answer& answer) const {
  return answer.willing && answer.last <= replica_.log.last();
}

bool Campaign::has_majority() const {
  const auto counts = [this](const auto& answer) {
    return agrees(answer.second) && !answer.second.abstaining;
  };
  return answers_.size() >= majority() && std::ranges::count_if(answers_, counts) >= majority();
}

bool Campaign::unopposed() const {
  return std::ranges::all_of(answers_,
                             [this](const auto& answer) { return agrees(answer.second); });
}

// A voter may since have restarted, and missed a commit. So a poll rests only on recent votes.
bool Campaign::is_fresh(NodeId id) const {
  if (!has_answered(id)) return false;
  return !voting_ || replica_.now < answers_.at(id).voted + timing_.longest_election_timeout();
}

Poll Campaign::poll_of_answers() const {
  Poll poll(replica_.log);
  for (const auto& [id, answer] : answers_) {
    if (is_fresh(id)) poll.add(id, answer.damaged);
  }
  return poll;
}

// A poll that needs more answers may never get them, where a rival with better links would.
bool Campaign::has_hopeful_poll() const { return polling() && poll_of_answers().suffices(); }

bool Campaign::poll_is_complete() const {
  if (replica_.now < replica_.listen_until) return false;
  if (answers_.size() == voters_) return true;
  return replica_.now >= *polling_since_ + timing_.patience && has_hopeful_poll();
}

void Campaign::start_vote() {
  voting_ = true;
  was_polling_ = false;
  answers_.clear();
  replica_.term = term_after(std::max(highest_term_, replica_.term), replica_.random());
  deadline_ = replica_.now + timing_.election_timeout(replica_.random());
  ask();
}

void Campaign::ask() {
  asked_at_ = replica_.now;
  const EntryId last = replica_.log.last();
  const bool unopposed_now = unopposed();
  const bool hopeful = has_hopeful_poll();
  const bool founding = !replica_.log.has_records();
  const bool leaves_out = !poll_.empty() && poll_.voters().size() < voters_;
  const auto poll = poll_.empty() ? std::nullopt : std::optional(id_);
  for (const Member& member : replica_.log.members()) {
    if (!member.voter) continue;
    // Those who have answered are asked again, which keeps them from standing too.
    if (!voting_) {
      replica_.send(member.id, Canvass{id_, last, hopeful});
    } else if (!has_answered(member.id) || unopposed_now) {
      replica_.send(member.id, VoteRequest{replica_.term, last, poll, founding, leaves_out,
                                           replica_.now.time_since_epoch().count()});
    }
  }
}

}  // namespace tidecp::consensus

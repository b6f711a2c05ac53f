#include "control/campaign.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tidecp::control {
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
      highest_term_(replica.term) {
  ask();
}

void Campaign::receive(NodeId from, const Opinion& opinion) {
  if (voting_ || opinion.campaign != id_ || !is_voter(replica_.log.members(), from)) return;
  highest_term_ = std::max(highest_term_, opinion.term);
  answers_[from] = {opinion.granted, opinion.abstaining, opinion.damaged};
}

void Campaign::receive(NodeId from, const Vote& vote) {
  if (!voting_ || vote.term != replica_.term || !is_voter(replica_.log.members(), from)) return;
  answers_.try_emplace(from, Answer{vote.granted, vote.abstaining, false});
}

void Campaign::step() {
  const Time now = replica_.now;
  if (!voting_ && has_majority()) return start_vote();
  if (polling()) {
    if (!polling_since_) {
      polling_since_ = now;
      deadline_ = now + timing_.patience + timing_.election_timeout(replica_.random());
    }
    if (poll_is_complete()) {
      polled_ = answered();
      damaged_ = count_damaged();
      return start_vote();
    }
  } else if (std::exchange(polling_since_, std::nullopt)) {
    deadline_ = now + timing_.election_timeout(replica_.random());
  }
  // A node with a slow disk may answer every canvass, and never vote in time. The vote is a poll as
  // well, and goes on without it on the same terms.
  if (!polled_.empty() && now >= voting_since_ + timing_.patience && may_leave_out(damaged_)) {
    polled_ = answered();
  }
  if ((voting_ || polling_since_) && now >= asked_at_ + timing_.resend()) ask();
}

bool Campaign::won() const {
  if (!voting_) return false;
  const auto answered = [this](NodeId id) { return answers_.contains(id); };
  return has_majority() ||
         (!polled_.empty() && unopposed() && std::ranges::all_of(polled_, answered));
}

// A vote is sent once it is on the disk. Standing again would only give a slow disk more to write.
bool Campaign::expired() const {
  if (replica_.now < deadline_) return false;
  return !voting_ || !unopposed() || replica_.now >= deadline_ + timing_.patience;
}

bool Campaign::yields_to(NodeId rival, const Canvass& canvass) const {
  // A rival that hears nobody must not be able to spoil every poll, so polling outranks the rest.
  // One that does hear, and has the better log, ends the poll by its opinion.
  return !voting_ && std::tuple(canvass.polling, canvass.last, replica_.self) >
                         std::tuple(has_hopeful_poll(), replica_.log.last(), rival);
}

bool Campaign::has_majority() const {
  return answers_.size() >= majority() && std::ranges::count_if(answers_, [](const auto& answer) {
                                            return answer.second.granted &&
                                                   !answer.second.abstaining;
                                          }) >= majority();
}

bool Campaign::unopposed() const {
  return std::ranges::all_of(answers_, [](const auto& answer) { return answer.second.granted; });
}

std::vector<NodeId> Campaign::answered() const {
  const auto ids = std::views::keys(answers_);
  return {ids.begin(), ids.end()};
}

// Damage that shows counts against f too, unless there is no history to lose.
size_t Campaign::count_damaged() const {
  if (!replica_.log.has_records()) return 0;
  return std::ranges::count_if(answers_, [](const auto& answer) { return answer.second.damaged; });
}

bool Campaign::may_leave_out(size_t damaged) const {
  return voters_ - answers_.size() + damaged <= largest_minority(voters_);
}

// A poll that needs more answers may never get them, where a rival with better links would.
bool Campaign::has_hopeful_poll() const { return polling_since_ && may_leave_out(count_damaged()); }

bool Campaign::poll_is_complete() const {
  if (answers_.size() == voters_) return true;
  return replica_.now >= *polling_since_ + timing_.patience && may_leave_out(count_damaged());
}

void Campaign::start_vote() {
  voting_ = true;
  voting_since_ = replica_.now;
  polling_since_.reset();
  answers_.clear();
  replica_.term = term_after(highest_term_, replica_.random());
  deadline_ = replica_.now + timing_.election_timeout(replica_.random());
  ask();
}

void Campaign::ask() {
  asked_at_ = replica_.now;
  const EntryId last = replica_.log.last();
  const bool unopposed_now = unopposed();
  const bool hopeful = has_hopeful_poll();
  for (const Member& member : replica_.log.members()) {
    if (!member.voter) continue;
    // Those who have answered are asked again, which keeps them from standing too.
    if (!voting_) {
      replica_.send(member.id, Canvass{id_, last, hopeful});
    } else if (!answers_.contains(member.id) || unopposed_now) {
      replica_.send(member.id, VoteRequest{replica_.term, last});
    }
  }
}

}  // namespace tidecp::control

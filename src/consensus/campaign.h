#pragma once

#include <map>

#include "consensus/poll.h"
#include "consensus/replica.h"

namespace tidecp::consensus {

// One attempt to become leader: a canvass, then a vote. There are two ways through each.
//
// The ordinary way is a majority of voters that do not abstain. The other is a poll: every voter
// that answers agrees, and at most f are silent. Unless more than f are silent or damaged, those
// include a majority with sound disks, although nobody knows which they are.
class Campaign {
 public:
  // `replica` must outlive it, and meanwhile its log may only improve, during the canvass, with the
  // same members.
  explicit Campaign(Replica& replica);

  void receive(NodeId from, const Opinion& opinion);
  void receive(NodeId from, const Vote& vote);

  // Resends, and moves from the canvass to the vote, which raises the replica's term.
  void step();

  bool voting() const { return voting_; }
  bool won() const;
  bool expired() const;
  bool yields_to(NodeId rival, const Canvass& canvass) const;

  const Poll& poll() const { return poll_; }  // Empty in an ordinary election.

 private:
  struct Answer {
    bool willing;
    bool abstaining;
    bool damaged;
    EntryId last;
    Time voted;  // When the latest request that it granted was sent.
  };

  size_t majority() const { return voters_ / 2 + 1; }
  bool agrees(const Answer& answer) const;
  bool has_majority() const;
  bool unopposed() const;
  bool polling() const { return !voting_ && answers_.size() >= majority() && unopposed(); }
  bool has_answered(NodeId id) const { return answers_.contains(id); }
  bool is_fresh(NodeId id) const;
  Poll poll_of_answers() const;
  bool has_hopeful_poll() const;
  bool poll_is_complete() const;
  void start_vote();
  void ask();

  Replica& replica_;
  const Timing timing_;
  const size_t voters_;
  const uint64_t id_;
  Time deadline_;
  Time asked_at_;
  std::optional<Time> polling_since_;  // The wait goes on while a better log is fetched.
  bool was_polling_ = false;
  bool voting_ = false;
  std::optional<Time> voted_since_;
  Term highest_term_;
  std::map<NodeId, Answer> answers_;
  Poll poll_;
  EntryId best_last_;  // Of this node's log, and those that it has asked for.
};

}  // namespace tidecp::consensus

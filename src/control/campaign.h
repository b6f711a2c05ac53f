#pragma once

#include <map>

#include "control/replica.h"

namespace tidecp::control {

// One attempt to become leader: a canvass, then a vote. There are two ways through each.
//
// The ordinary way is a majority of voters that do not abstain. The other is a poll: every voter
// that answers agrees, and at most f are silent. Unless more than f are silent or damaged, those
// include a majority with sound disks, although nobody knows which they are.
class Campaign {
 public:
  // `replica` must outlive it, and its log must not change meanwhile.
  explicit Campaign(Replica& replica);

  void receive(NodeId from, const Opinion& opinion);
  void receive(NodeId from, const Vote& vote);

  // Resends, and moves from the canvass to the vote, which raises the replica's term.
  void step();

  bool voting() const { return voting_; }
  bool won() const;
  bool expired() const;
  bool yields_to(NodeId rival, const Canvass& canvass) const;

  // The voters that a poll heard from, in order of id. Empty in an ordinary election.
  const std::vector<NodeId>& polled() const { return polled_; }

 private:
  struct Answer {
    bool granted;
    bool abstaining;
    bool damaged;
  };

  size_t majority() const { return voters_ / 2 + 1; }
  bool has_majority() const;
  bool unopposed() const;
  bool polling() const { return !voting_ && answers_.size() >= majority() && unopposed(); }
  std::vector<NodeId> answered() const;
  size_t count_damaged() const;
  bool may_leave_out(size_t damaged) const;  // Those who have not answered.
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
  std::optional<Time> polling_since_;
  bool voting_ = false;
  Time voting_since_;
  size_t damaged_ = 0;  // Among the polled.
  Term highest_term_;
  std::map<NodeId, Answer> answers_;
  std::vector<NodeId> polled_;
};

}  // namespace tidecp::control

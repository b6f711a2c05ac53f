#pragma once

#include <map>

#include "consensus/replica.h"

namespace tidecp::consensus {

// One attempt to become leader: a canvass, which binds nobody, and then a vote. Each needs a
// quorum.
class Campaign {
 public:
  // `replica` must outlive it, and its log must not change meanwhile.
  explicit Campaign(Replica& replica);

  void receive(NodeId from, const Opinion& opinion);
  void receive(NodeId from, const Vote& vote);

  // Resends, and moves from the canvass to the vote, which raises the replica's term.
  void step();

  bool voting() const { return voting_; }
  bool won() const { return voting_ && has_quorum(); }
  bool expired() const;
  bool yields_to(NodeId rival, const Canvass& canvass);
  bool owes_a_rest() const { return owes_a_rest_; }

  // Nothing if those who answered the canvass would be a quorum, were they all willing.
  std::optional<Shortfall> shortfall() const;

 private:
  struct Answer {
    bool agrees;
    Voice voice;
  };
  using Answers = std::map<NodeId, Answer>;

  const Answers& answers() const { return voting_ ? votes_ : opinions_; }
  bool has_quorum() const;
  bool unopposed() const;
  bool is_backed() const { return opinions_.size() >= majority_ && unopposed(); }
  bool may_disregard(const Stranger& stranger) const;
  void start_vote();
  void ask();

  Replica& replica_;
  const Timing timing_;
  const size_t majority_;
  const uint64_t id_;
  Time deadline_;
  Time asked_at_;
  Time asked_all_at_;
  bool voting_ = false;
  bool owes_a_rest_ = false;
  Term highest_term_;
  Answers opinions_;
  Answers votes_;
};

}  // namespace tidecp::consensus

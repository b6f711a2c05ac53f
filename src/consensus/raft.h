#pragma once

#include <utility>

#include "consensus/barriers.h"
#include "consensus/campaign.h"
#include "consensus/follower.h"
#include "consensus/leader.h"
#include "consensus/turns.h"

namespace tidecp::consensus {

// Raft as a state machine with no I/O, clock or randomness of its own. It keeps the term and moves
// between the roles. The caller feeds it time and messages, calls step(), sends what that returns,
// stores its writes, and applies the log up to commit(). Not thread safe.
class Raft {
 public:
  // `boot` is random, and seeds all other choices.
  Raft(NodeId self, BootId boot, Write stored, Members founders, Time now);
  Raft(const Raft&) = delete;

  // Says that `stored` comes from a copy of the disk, which may be old.
  void note_copied_disk() { replica_.doubts_disk = true; }

  void set_time(Time now) { replica_.now = now; }

  // Throws kConflict if this node's history has parted from the leader's.
  void receive(NodeId from, Message message);

  // Call it after any input, and by wake_at(). One call may cover many inputs.
  std::vector<Envelope> step();
  Time wake_at() const;

  // One write at a time: take it, store it, then call finish_write().
  bool has_write() const;
  Write take_write();
  void finish_write();

  // Replaces the log up to `index`, which is committed, by the state that it led to.
  void compact(Index index, Bytes state);

  std::optional<NodeId> leader() const;
  Term term() const { return replica_.term; }
  Index commit() const { return replica_.commit; }
  bool abstaining() const { return replica_.abstaining; }
  const Log& log() const { return replica_.log; }
  Barriers& barriers() { return barriers_; }

  void resign() {
    if (leading()) stand_back();
  }

  void set_reluctant(bool reluctant) { reluctant_ = reluctant; }

  // Null unless this node leads. Valid until the next receive() or step().
  Leader* leading() { return std::get_if<Leader>(&role_); }

 private:
  struct Idle {};

  void handle(NodeId from, const Canvass& canvass);
  void handle(NodeId from, const Opinion& opinion);
  void handle(NodeId from, const VoteRequest& request);
  void handle(NodeId from, const Vote& vote);
  void handle(NodeId from, const TailRequest& request);
  void handle(NodeId from, Tail tail);
  void handle(NodeId from, Append append);
  void handle(NodeId from, Install install);
  void handle(NodeId from, const Ack& ack);
  void handle(NodeId from, const ReadRequest& request);
  void handle(NodeId from, const ReadReply& reply);

  void observe(Term term);
  Follower* follow(NodeId from, Term term);
  bool may_be_outgrown_by(NodeId node) const;
  void ask_stranger(NodeId stranger);
  void step_speech();
  void postpone_speech();
  void hear_speech(NodeId from, EntryId theirs);
  void speak();
  void stand_back();
  void postpone_election();
  void make_way();
  void step_election();

  Replica replica_;
  std::variant<Idle, Follower, Campaign, Leader> role_;
  Barriers barriers_{replica_};
  Turns turns_{replica_};

  // Not stored: a node votes only as it enters a term, so it never votes in the one it starts with.
  std::optional<std::pair<Term, NodeId>> vote_;
  const Term first_term_;
  const Time booted_;
  EntryId voted_last_;
  Time leader_heard_;
  Time election_at_;
  Time stand_by_;  // Making way does not postpone the election past this.
  Time speak_at_;
  bool seeks_log_ = false;  // It has asked for a better log since it last spoke.
  bool drafted_ = false;    // A campaign took this node for a voter, and found its log the better.
  bool reluctant_ = false;
  bool asked_stranger_ = false;

  Term written_term_;
  bool writing_ = false;
  std::vector<Envelope> after_write_;
};

}  // namespace tidecp::consensus

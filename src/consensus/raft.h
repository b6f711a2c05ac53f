#pragma once

#include <utility>

#include "consensus/barriers.h"
#include "consensus/campaign.h"
#include "consensus/follower.h"
#include "consensus/leader.h"

namespace tidecp::consensus {

// Raft as a state machine with no I/O, clock or randomness of its own. It keeps the term and moves
// between the roles. The caller feeds it time and messages, calls step(), sends what that returns,
// stores its writes, and applies the log up to commit(). Not thread safe.
class Raft {
 public:
  // `boot` is random, and seeds all other choices.
  Raft(NodeId self, BootId boot, const Write& stored, Members founders, Time now);
  Raft(const Raft&) = delete;

  void set_time(Time now) { replica_.now = now; }

  // These are described in Replica.
  void set_address(std::string address) { replica_.address = std::move(address); }
  void recall_stranger(const Stranger& stranger) { note_stranger(stranger); }
  void hear_stranger(const Stranger& caller);
  std::optional<Stranger> stranger() const { return replica_.newer_stranger(); }
  bool stranger_calls() const { return replica_.now < replica_.stranger_calls_until; }

  // A lone voter then takes its disk for sound, unless a stranger calls while it listens.
  void trust_disk() { trust_ = Trust::kListening; }

  // Throws kConflict if this node's history has parted from the leader's.
  void receive(NodeId from, Message message);

  // Call it after any input, and by wake_at(). One call may cover many inputs.
  std::vector<Envelope> step();
  Time wake_at() const;

  // One write at a time: take it, store it, then call finish_write().
  bool has_write() const;
  Write take_write();
  void finish_write();
  void rewrite() { replica_.log.rewrite(); }

  // Replaces the log up to `index`, which is committed, by the state that it led to.
  void compact(Index index, Bytes state);

  std::optional<NodeId> leader() const;
  Term term() const { return replica_.term; }
  Index commit() const { return replica_.commit; }

  // Whether a change of voters is committed, but a restart now would forget that it is, or this
  // node is no member and so cannot speak for those that are.
  bool could_forget_a_change() const;
  bool caught_up() const { return replica_.caught_up(); }
  Electorate electorate() const { return replica_.electorate(); }
  Badge badge() const { return replica_.badge; }
  Voice voice() const { return replica_.voice(); }
  const std::optional<Shortfall>& shortfall() const { return replica_.shortfall; }
  const Log& log() const { return replica_.log; }
  Barriers& barriers() { return barriers_; }

  void resign() {
    if (leading()) stand_back();
  }

  // If this node leads and `heir` could take over now, steps down in its favour.
  bool abdicate(NodeId heir);
  void usurp();

  // For how long the leader that this node follows has not been heard.
  Duration leader_silence() const { return replica_.now - leader_heard_; }

  // That leader's process has ended, so the election need not wait until it is missed.
  void give_up_on_leader();

  // See Consensus::note_silent_leader().
  void note_silent_leader(size_t turn);

  void set_reluctant(bool reluctant) { reluctant_ = reluctant; }

  // With a mandate this node stands at once, and until it leads or follows.
  void set_mandate(std::optional<Mandate> mandate);

  // Null unless this node leads. Valid until the next receive() or step().
  Leader* leading() { return std::get_if<Leader>(&role_); }

 private:
  struct Idle {};
  enum class Trust : uint8_t { kNone, kListening, kGranted };

  void handle(NodeId from, const Canvass& canvass);
  void handle(NodeId from, const Opinion& opinion);
  void handle(NodeId from, const VoteRequest& request);
  void handle(NodeId from, const Vote& vote);
  void handle(NodeId from, Append append);
  void handle(NodeId from, Install install);
  void handle(NodeId from, const Ack& ack);
  void handle(NodeId from, const ReadRequest& request);
  void handle(NodeId from, const PatientRead& read);
  void handle(NodeId from, const ReadReply& reply);
  void handle(NodeId from, const Abdication& abdication);

  Soundness soundness_to_write() const;
  void observe(Term term);
  bool note_abdication(Term term);
  Follower* follow(NodeId from, Term term);
  bool note_stranger(const Stranger& caller);
  void stand_back();
  void postpone_election();
  void make_way();
  void step_election();

  Replica replica_;
  std::variant<Idle, Follower, Campaign, Leader> role_;
  Barriers barriers_{replica_};

  // Not stored: a node votes only as it enters a term, so it never votes in the one it starts with.
  std::optional<std::pair<Term, NodeId>> vote_;
  Time mandate_rests_until_;
  Time leader_heard_;
  Time election_at_;
  Time stand_by_;         // Making way does not postpone the election past this.
  bool drafted_ = false;  // A campaign took this node for a voter, and found its log the better.
  bool reluctant_ = false;
  Trust trust_ = Trust::kNone;
  std::map<NodeId, uint64_t> made_way_for_;  // The latest campaign of each rival.

  Term written_term_;
  Index written_commit_ = 0;
  Index durable_commit_ = 0;
  Badge written_badge_;
  Soundness written_soundness_;
  bool writing_ = false;
  std::vector<Envelope> after_write_;
};

}  // namespace tidecp::consensus

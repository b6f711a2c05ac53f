#pragma once

#include <map>

#include "consensus/feed.h"

namespace tidecp::consensus {

// Leads for one term: commits entries, confirms barriers, and welcomes nodes that have started.
class Leader {
 public:
  // `replica` must outlive it. It takes over the replica's mandate.
  explicit Leader(Replica& replica);

  void receive(NodeId from, const Ack& ack);
  void receive(NodeId from, const ReadRequest& request);
  void receive(NodeId from, const PatientRead& read);

  // Sends what is due. Returns false once this node must stop leading.
  bool step();
  Time wake_at() const;

  // Whether an entry of this term is committed, and with it all of earlier terms, and no mandate is
  // needed any longer.
  bool established() const { return replica_.commit >= first_index_ && !mandate_ && !done_; }

  // Whether the voters have also said that they are sound: a majority, and for a while all that
  // answer. Until then, another election might again need those with bad links.
  bool has_seated_voters() const { return has_seated_voters_; }

  // These need established(), and throw kBusy or kInvalid without effect.
  Index propose(Bytes record);
  Index change_members(Members members);

  Duration silence(NodeId node) const;
  bool is_caught_up(NodeId node) const;

  // Whether it could be elected now, and no proposal would be left in doubt.
  bool could_hand_over_to(NodeId node) const;

 private:
  // What the latest boot of a member has told this leader.
  struct Peer {
    Feed feed;
    Time heard;
    std::optional<Voice> voice;
    bool caught_up = false;
    std::string address;  // Empty, unless it has told one while it held the member's seat.
    Index welcome = 0;
    std::optional<Incarnation> granted;  // To this boot, by this leader.
    Index durable = 0;
    uint64_t beat = 0;
    bool is_prompt = false;  // It was of the first quorum to echo a heartbeat.
    Time snapshot_deadline;  // A snapshot is on its way until then.
  };

  struct Read {
    NodeId from;
    ReadReply reply;
    uint64_t beat;  // The first beat after the request.
  };

  using Measure = absl::FunctionRef<uint64_t(const Peer&)>;
  uint64_t agreed(Measure value, uint64_t floor) const;
  bool awaits_seats() const;
  bool needs_seat(NodeId id, const Peer& peer) const;
  std::optional<Welcome> welcome_for(NodeId id, const Peer& peer) const;
  bool keeps_its_quorum() const;
  bool needs_heir_to_commit() const;
  bool is_responsive(const Peer& peer) const;
  bool has_live_majority(const Members& members) const;
  bool read_needs_beat() const;

  Index append(Entry::Payload payload);
  void add_peers();
  void advance();
  void hear(NodeId id, Peer& peer, const Voice& voice, bool caught_up, const std::string& address);
  void hear_self();
  bool has_moved(const Member& member) const;
  void grant_seats(const Mandate& mandate = {});
  void replicate(bool beats, bool heartbeat);
  void send_snapshots();

  Replica& replica_;
  Timing timing_;
  const Time elected_at_;
  std::optional<Mandate> mandate_;
  Index first_index_;  // The last of the entries that open the term.
  std::map<NodeId, Peer> peers_;
  Index newest_welcome_ = 0;

  bool has_seated_voters_ = false;
  bool done_ = false;  // It steps down at its next step.

  // Boots that are not sound add up to every voter only if all were alive at one moment. So they
  // must have an entry, or echo a beat, from after the last of them was first heard.
  bool seats_due_ = false;
  Index newest_seats_ = 0;
  uint64_t fresh_beat_ = 0;

  // A heartbeat goes to every node. A beat for readers goes only to the prompt ones, and a
  // heartbeat follows if those are slow to echo it.
  uint64_t beat_ = 0;
  uint64_t confirmed_beat_ = 0;
  uint64_t heartbeat_ = 0;     // The last beat that was one.
  uint64_t prompt_as_of_ = 0;  // The heartbeat that chose the prompt peers.
  Time beat_at_;
  Time heartbeat_at_;
  std::deque<Read> reads_;
  uint64_t wanted_beat_ = 0;  // By a read that is not patient.
  NodeId last_reader_ = replica_.self;
  Time readers_alternated_at_ = Time::min();
};

}  // namespace tidecp::consensus

#pragma once

#include <map>

#include "consensus/feed.h"
#include "consensus/poll.h"

namespace tidecp::consensus {

// Leads for one term: commits entries, confirms barriers, and welcomes nodes that have started.
class Leader {
 public:
  // `replica` must outlive it. `poll` is the winning campaign's.
  Leader(Replica& replica, Poll poll);

  void receive(NodeId from, const Ack& ack);
  void receive(NodeId from, const ReadRequest& request);

  // Sends what is due. Returns false once this node must stop leading.
  bool step();
  Time wake_at() const;

  // Whether an entry of this term is committed, and with it all of earlier terms.
  bool established() const { return replica_.commit >= first_index_; }

  // These need established(), and throw kBusy or kInvalid without effect.
  Index propose(Bytes record);
  Index change_members(Members members);

  // Not empty while this leader relies on a poll.
  const Poll& poll() const { return poll_; }

  Duration silence(NodeId node) const;
  bool is_caught_up(NodeId node) const;

 private:
  // What the latest boot of a member has told this leader.
  struct Peer {
    Feed feed;
    Time heard;
    bool voter = false;
    std::optional<BootId> boot;
    bool counts = false;
    bool damaged = false;
    Index welcome = 0;
    Index durable = 0;
    uint64_t beat = 0;
    Time snapshot_deadline;  // A snapshot is on its way until then.
  };

  struct Read {
    NodeId from;
    ReadReply reply;
    uint64_t beat;  // The first heartbeat after the request.
  };

  // What must be committed next, and reached by all who were polled.
  struct Awaited {
    Index index;
    uint64_t beat;
    Time since;
  };

  // The greatest value that a quorum has reached: a majority that counts, or all who were polled.
  using Measure = absl::FunctionRef<uint64_t(const Peer&)>;
  uint64_t agreed(Measure value) const;
  uint64_t agreed_by_majority(Measure value) const;
  bool is_responsive(const Peer& peer) const;
  bool hears_quorum() const;
  Poll poll_of(Poll::Test passes) const;
  bool has_live_majority(const Members& members) const;
  bool read_needs_beat() const;

  Index append(Entry::Payload payload);
  void add_peers();
  void advance();
  void watch_laggards();
  void replicate(bool heartbeat);
  void send_snapshots();

  Replica& replica_;
  Timing timing_;
  const Time elected_at_;
  const Index first_index_;
  Poll poll_;
  Awaited awaited_;
  std::map<NodeId, Peer> peers_;
  Index newest_welcome_ = 0;

  uint64_t beat_ = 0;
  uint64_t confirmed_beat_ = 0;
  Time beat_at_;
  std::deque<Read> reads_;
};

}  // namespace tidecp::consensus

#pragma once

// What replicas tell each other. Any of it may be lost, late or repeated.

#include "consensus/log.h"
#include "net/rpc.h"

namespace tidecp::consensus {

// The pre-vote, which is also the poll. It binds nobody.
struct Canvass {
  static constexpr net::MessageKind kKind = 16;
  static constexpr Lane kLane = Lane::kControl;

  uint64_t campaign = 0;
  EntryId last;
  bool polling = false;  // Enough have answered, and the sender only waits out the rest.
};

struct Opinion {
  static constexpr net::MessageKind kKind = 17;
  static constexpr Lane kLane = Lane::kControl;

  uint64_t campaign = 0;
  Term term = 0;
  bool willing = false;  // To vote for a log that is as good as `last`.
  bool abstaining = false;
  bool damaged = false;  // The sender's disk is empty, or is known to be a copy.
  EntryId last;
};

struct VoteRequest {
  static constexpr net::MessageKind kKind = 18;
  static constexpr Lane kLane = Lane::kControl;

  Term term = 0;
  EntryId last;
  std::optional<uint64_t> poll;  // The campaign, if it is one.
  bool founding = false;         // The candidate knows of no history.
  bool leaves_out = false;       // The poll goes on without some voters.
  int64_t asked = 0;             // The candidate's clock.
};

struct Vote {
  static constexpr net::MessageKind kKind = 19;
  static constexpr Lane kLane = Lane::kControl;

  Term term = 0;
  bool granted = false;
  bool abstaining = false;
  bool damaged = false;
  int64_t asked = 0;  // Echoes the request, so that a late vote shows its age.
};

// From a candidate, to a voter whose log is the better.
struct TailRequest {
  static constexpr net::MessageKind kKind = 30;
  static constexpr Lane kLane = Lane::kControl;

  EntryId last;
  Index commit = 0;
};

// The sender's log after `previous`, and up to there as well if the candidate may lack that.
struct Tail {
  static constexpr net::MessageKind kKind = 31;
  static constexpr Lane kLane = Lane::kBulk;

  EntryId last() const {
    return {entries.empty() ? previous.term : entries.back().term, previous.index + entries.size()};
  }

  std::optional<Snapshot> snapshot;
  EntryId previous;
  std::vector<Entry> entries;
};

// The entry at `index` was appended after `boot` began. Its commit ends that boot's abstention.
struct Welcome {
  BootId boot = 0;
  Index index = 0;

  friend bool operator==(const Welcome&, const Welcome&) = default;
};

struct Append {
  static constexpr net::MessageKind kKind = 20;
  static constexpr Lane kLane = Lane::kControl;

  Term term = 0;
  EntryId previous;
  std::vector<Entry> entries;
  Index commit = 0;
  uint64_t beat = 0;  // The leader's latest heartbeat. An echo proves that it still led then.
  bool wants_ack = false;
  std::optional<Welcome> welcome;

  friend bool operator==(const Append&, const Append&) = default;
};

struct Install {
  static constexpr net::MessageKind kKind = 21;
  static constexpr Lane kLane = Lane::kBulk;

  Term term = 0;
  Snapshot snapshot;
};

struct Mismatch {
  Index previous = 0;  // Of the Append that did not fit.
  EntryId hint;        // The logs share nothing later.
};

struct Ack {
  static constexpr net::MessageKind kKind = 22;
  static constexpr Lane kLane = Lane::kControl;

  Term term = 0;
  BootId boot = 0;
  bool abstaining = false;
  bool damaged = false;
  uint64_t beat = 0;
  Index matched = 0;  // The sender has the leader's log up to here,
  Index durable = 0;  // and up to here on its disk.
  std::optional<Mismatch> mismatch;
};

struct ReadRequest {
  static constexpr net::MessageKind kKind = 23;
  static constexpr Lane kLane = Lane::kControl;

  BootId boot = 0;
  uint64_t ticket = 0;
};

struct ReadReply {
  static constexpr net::MessageKind kKind = 24;
  static constexpr Lane kLane = Lane::kControl;

  ReadRequest request;
  Index index = 0;
};

using Message = std::variant<Canvass, Opinion, VoteRequest, Vote, TailRequest, Tail, Append,
                             Install, Ack, ReadRequest, ReadReply>;

struct Envelope {
  NodeId to = 0;
  Message message;
};

}  // namespace tidecp::consensus

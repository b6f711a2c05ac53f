#pragma once

// What replicas tell each other. Any of it may be lost, late or repeated.

#include "base/shared.h"
#include "consensus/quorum.h"
#include "consensus/stranger.h"
#include "net/rpc.h"

namespace tidecp::consensus {

// The pre-vote. It binds nobody.
struct Canvass {
  static constexpr net::MessageKind kKind = 16;
  static constexpr Lane kLane = Lane::kControl;

  uint64_t campaign = 0;
  EntryId last;
  std::optional<Shortfall> shortfall;  // Of the last canvass, so that any node can explain a wait.
  Term abdicated = 0;                  // The leader of this term is known to have given up.
  wire::Added<Term> silent;            // The sender has had no pulse from the leader of this term.
};

struct Opinion {
  static constexpr net::MessageKind kKind = 17;
  static constexpr Lane kLane = Lane::kControl;

  uint64_t campaign = 0;
  Term term = 0;
  bool willing = false;
  Voice voice;
  wire::Added<std::optional<Stranger>> but_for;  // Set if nothing else makes it unwilling.
};

struct VoteRequest {
  static constexpr net::MessageKind kKind = 18;
  static constexpr Lane kLane = Lane::kControl;

  Term term = 0;
  EntryId last;
};

struct Vote {
  static constexpr net::MessageKind kKind = 19;
  static constexpr Lane kLane = Lane::kControl;

  Term term = 0;
  bool granted = false;
  Voice voice;
};

// The entry at `index` was appended after `boot` began. Once that is committed and on its disk, the
// node is caught up and sound, and has this incarnation.
struct Welcome {
  BootId boot = 0;
  Index index = 0;
  Incarnation incarnation = 0;

  friend bool operator==(const Welcome&, const Welcome&) = default;
};

struct Append {
  static constexpr net::MessageKind kKind = 20;
  static constexpr Lane kLane = Lane::kControl;

  Term term = 0;
  EntryId previous;
  Shared<std::vector<Entry>> entries;  // One copy serves all followers that are level.
  Index commit = 0;
  uint64_t beat = 0;  // The leader's latest heartbeat. An echo proves that it still led then.
  bool wants_ack = false;
  std::optional<Welcome> welcome;
  Trail trail;  // To `previous`.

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
  Voice voice;
  bool caught_up = false;
  uint64_t beat = 0;
  Index matched = 0;  // The sender has the leader's log up to here,
  Index durable = 0;  // and up to here on its disk.
  std::optional<Mismatch> mismatch;
  wire::Added<std::string> address;  // The sender's, unless it knows that the log has that.
  Trail trail;                       // To `matched`.
};

struct ReadRequest {
  static constexpr net::MessageKind kKind = 23;
  static constexpr Lane kLane = Lane::kControl;

  BootId boot = 0;
  uint64_t ticket = 0;
};

// The same, but its answer can wait for the next heartbeat.
struct PatientRead {
  static constexpr net::MessageKind kKind = 26;
  static constexpr Lane kLane = Lane::kControl;

  ReadRequest request;
};

struct ReadReply {
  static constexpr net::MessageKind kKind = 24;
  static constexpr Lane kLane = Lane::kControl;

  ReadRequest request;
  Index index = 0;
};

// The leader has stepped down, and the receiver has its whole log. It should stand at once.
struct Abdication {
  static constexpr net::MessageKind kKind = 47;
  static constexpr Lane kLane = Lane::kControl;

  Term term = 0;
};

using Message = std::variant<Canvass, Opinion, VoteRequest, Vote, Append, Install, Ack, ReadRequest,
                             ReadReply, Abdication, PatientRead>;

struct Envelope {
  NodeId to = 0;
  Message message;
};

}  // namespace tidecp::consensus

#pragma once

#include <map>

#include "consensus/replica.h"

namespace tidecp::consensus {

// The flow of the log from a leader to one follower. It streams entries up to a window ahead of the
// acks. After a mismatch it probes for the last shared entry, and if that is gone it needs a
// snapshot. Nothing here decides what is committed.
class Feed {
 public:
  // The entries after one index up to another, as copied for other feeds from the same log.
  using Copies = std::map<std::pair<Index, Index>, Shared<std::vector<Entry>>>;

  // Begins by assuming that the follower has everything up to `last`.
  explicit Feed(Index last = 0) : next_(last + 1), received_(last) {}

  void receive(const Ack& ack, const Log& log);

  // The next message that is due, if any, lacking its beat and welcome. A `heartbeat` is always
  // due. With `repeats`, a message has all that the follower may lack, if that is little, so that
  // any one is enough.
  std::optional<Append> next(const Replica& leader, bool heartbeat, bool repeats, Copies& copies);

  bool needs_snapshot() const { return state_ == State::kNeedsSnapshot; }

 private:
  enum class State : uint8_t { kStreaming, kProbeDue, kProbing, kNeedsSnapshot };

  State state_ = State::kStreaming;
  Index next_;
  Index received_;
  Index sent_commit_ = 0;
};

}  // namespace tidecp::consensus

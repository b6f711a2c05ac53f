#pragma once

#include <map>

#include "consensus/replica.h"

namespace tidecp::consensus {

// Whom a voter lets begin a poll. One that fails costs many seconds, and a faulty candidate could
// begin the next one every time. So the more polls a candidate has had, the longer all must have
// been quiet before it gets another, and those who have had fewer come first.
class Turns {
 public:
  // `replica` must outlive it.
  explicit Turns(const Replica& replica) : replica_(replica) {}

  // Call these for every message that shows a poll, or a leader, at work.
  void note_poll(NodeId candidate, uint64_t campaign);
  void note_leader();

  bool allows(NodeId candidate, const Canvass& canvass) const;

 private:
  struct Taken {
    uint64_t campaign = 0;  // The latest.
    int count = 0;
  };

  // Whether this node counts, and has seen a commit since the last poll.
  bool are_over() const { return !replica_.abstaining && replica_.commit > commit_; }

  const Replica& replica_;
  std::map<NodeId, Taken> taken_;
  Index commit_ = 0;
  Time quiet_since_;
};

}  // namespace tidecp::consensus

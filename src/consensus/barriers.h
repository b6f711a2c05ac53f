#pragma once

#include "consensus/replica.h"

namespace tidecp::consensus {

// The asking side of barriers. Each takes a ticket, and one answer serves all tickets up to its
// own.
class Barriers {
 public:
  // `replica` must outlive it.
  explicit Barriers(Replica& replica) : replica_(replica) {}

  uint64_t take_ticket() { return urgent_ = ++taken_; }
  uint64_t take_patient_ticket() { return ++taken_; }  // See PatientRead.

  // For tickets up to this one, all that was committed when they were taken is committed here.
  uint64_t passed() const { return passed_; }

  void receive(const ReadReply& reply);
  void step(std::optional<NodeId> leader);
  Time wake_at() const;

 private:
  Replica& replica_;
  uint64_t taken_ = 0;
  uint64_t urgent_ = 0;  // The last ticket that is not patient.
  uint64_t asked_ = 0;
  uint64_t answered_ = 0;
  uint64_t passed_ = 0;
  std::optional<NodeId> asked_leader_;
  Time asked_at_;
  std::deque<ReadReply> answers_;  // Waiting for the commit index to reach theirs.
};

}  // namespace tidecp::consensus
